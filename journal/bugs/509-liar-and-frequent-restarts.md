# 509: a liar stops a node that restarts every few seconds

**Found by** the project's own audit, and shown on real processes by the model tester of the whole cluster. With a restart every 6 s, a liar that
sends a dense fork at half of an adequate rate, or drips from far away, allows no commit above its fork in 90 s.

**Cause.** A restart deletes the spools, so each process sees only the first seconds of a proof. Those are the same for the liar as for an honest peer
that needs 20 s, or one with a round trip of 1.2 s. Existing tests require that restarts never end the hold of either.

**Not fixed.** Three designs were considered, and the last was built as a prototype.

| Design | Objection |
| --- | --- |
| Charge for headers that an earlier process had received | It exhausts the honest peer too, and commits a lighter fork |
| Store only each branch's verified tip, as for discarded headers | A winning branch must then be sent twice, so one restart in the middle of a proof of 18 s leaves 27 s instead of 18 |
| Keep the spools across a restart | It stops only a liar that soon runs out of headers |

The prototype verified the old spools again at start, and linked them. Alone that changed nothing, because the liar sent its fork again. It then also moved each pin on a restored
branch to its tip. Uptime until the first commit above the fork, on real processes with a restart every 6 s (one run each):

| Liar | Spools | Spools and pins |
| --- | --- | --- |
| 6,000 headers at half of an adequate rate | None in 90 s | 11.9 s |
| 23,000 headers at that rate | None in 90 s | 42.0 s |
| Distant drip | None in 90 s | None in 90 s |

It was not kept. Two of the three liars still break the promise, and it had no bound on memory or start-up time, and did not handle a full disk.

**The audit's gap of 30.5 s.** `native_race_restarts` has signers, so no hold is involved. Its record in [audit-runs.md](../audit-runs.md) has six kills and an outage of
13.7 s of the only honest peer. Twelve runs with the seeds 8120 to 8131 did not repeat it; their longest gaps were 20.8 to 29.3 s. The cause was [541](541-restarting-follower-never-searches.md).

**Expected failure.** `distant_liar_does_not_stop_a_node_that_restarts_often`.
