# 7001: a liar's open claim cut the wait for a majority to 4 s

**Found by** the model tester of the core, on real processes.

**Symptom.** A synced node listed two honest peers and a liar, which had claimed a false tip for 28 s. The honest peers restarted, and the node committed the liar's lighter fork after 7 s.

**Cause.** The deadline counts from the claim that brought the held blocks, so that a slow honest proof and the hold fit in one gap. A claim that never resolved kept its old time.

**Fix.** Once a node has been synced, a claim shortens the wait for a majority only by the time that an adequately fast peer needs for the uncommitted headers: 3 s, plus their share of the 20 s that include one largest body.
A fork of 300 Bitcoin headers now waits for 17.9 s.

| Option, judged on paper | Why not |
| --- | --- |
| Forget the time of a claim that has failed | The liar claims the fork itself, and delays its headers. The test has that case |
| Count from the first held block in every case | One honest peer among liars needs up to 20 s for its headers, and the gap would be 41 s |
| The same bound before the first `synced` | The simulator's slow honest peers need up to 19.8 s for headers that are small beside a largest body. The deadline then counts from the start anyway |

**Cost.** Without a majority, new blocks that are committable at once can wait up to 14 s longer. The 30 s hold unless their headers took 4 s more than an adequately fast peer needs after a search, or 12 s more on a connection.

**The same mistake elsewhere.** All blocks of one gap shared a deadline. So a liar could hold an honest block with a false claim for 17 s, and its fork then waited only 4 s.
On such a node, a deadline now releases a block without a majority only once it has been on the best chain for those 17 to 18 s. The older blocks go first, which ends the gap.
If a fork replaces all held blocks, the gap can exceed 30 s instead. That needs mining power, as in [513](513-forks-with-work-delay-commits.md).

A deadline that had passed also stayed in force while the released blocks waited for an engine or a body, so a later fork did not wait at all. The least age now applies from 6 s after such a release, also before the first `synced`.
See also [8201](8201-fork-inherits-a-wait-across-a-restart.md) and [8204](8204-invalid-block-lifts-the-least-age.md).

**Limit.** Otherwise, the deadline alone applies before the first `synced`.

**Tests.** `open_claim_does_not_shorten_the_wait_of_a_synced_node`, `fork_does_not_share_the_deadline_of_a_running_hold` and `fork_waits_for_a_majority_long_after_a_deadline_without_a_commit`.
