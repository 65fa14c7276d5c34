# 532: a liar's Hold delays the bodies of a peer that is still downloading

**Found by** the model tester of the fix for [266](266-echo-ends-a-peer-hold.md), which caused it, by reading. It was not run on real processes.

**Symptom.** A liar sends Hold for the honest chain. The only honest peer has all headers, but only some bodies. Commits stay `confirmation_depth` below those bodies.

**Cause.** A peer that has sent no Hold confirms only the blocks whose bodies it offers.

**Not fixed** while the liar stays connected; the fix for [480](480-small-staging-quota-confirms-nothing.md) did that, and caused [298](298-old-relay-hides-a-hold.md). That peer sends the same as a node of release 0.3.0 that returns the headers of an honest holder, with the bodies of a fork that was relayed earlier.
Trusting it commits that fork. Safety wins.

**Test.** `hold_of_a_liar_delays_no_body_of_a_peer_that_is_still_downloading`, which was an expected failure.

**Resolution.** [Commit limits](../peer-commit-limits.md) replaced the relayed holds and their tests. The test is now `hold_of_a_liar_delays_no_body_of_a_peer_that_is_still_downloading`.

**Closed** by [commit limits](../peer-commit-limits.md), which replaced the hold notices. The test passes.
