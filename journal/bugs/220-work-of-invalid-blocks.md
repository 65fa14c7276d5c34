# 220: the work of invalid blocks confirms blocks without a sidecar (partly fixed)

**Found by** the model tester of the clients and connectors.

**Symptom.** A fork had one valid block, one invalid block and 109 more. The node committed the valid one, and stalled with `deep_fork` beside three honest peers.

**Cause.** The work rule counts headers, whose blocks have not been executed. And after the rejection, the executed blocks below it
stayed within the limit, although the node then knew that their confirmations were invalid.

**Fix of the second part.** After a rejection, every uncommitted block must pass the work rule again. If the next best chain forks
below executed blocks, the executor is restarted, and what it has not persisted is replaced.

**What stays open.** A block that is committed before the executor reaches the invalid one.

- With an engine, no fix exists. Take two chains that are equal up to block h, and differ only in whether h + 1 is valid. The engine can tell
  them apart only after it has executed h, and it never has to undo a block. So any rule that executes h on the valid chain executes it on the other.
- The built-in executor's checks need no state, so they could run ahead; see the attempts. On Bitcoin it would gain nothing: a block
  that only spends a missing coin costs the same work, and passes those checks.

**First attempt.** Each commit waited for `confirmation_depth` further valid bodies, as on a sidecar. With one honest peer of 20 Mbit/s and
1 MB bodies, the first commit took 37.8 s instead of 0.85 s.

**Second attempt, undone.** Commit `8c3e7a0` gave every node the sidecar's rule for rivals: nothing above the fork of a verified chain is committed
until the valid blocks have as much work. The built-in executor checked each body on arrival. On real processes, that stopped a fork with 105 valid
and 60 further blocks beside 150 honest ones. But it stopped commits for good among the audit's ordinary liars and kills, and without a liar after a
deep reorg: [517](517-rival-near-the-tip-stalls-an-engine-node.md).

**Why the part for the built-in executor was not restored.** Its stalls are traced in 517, and three cases of the audit fail by the rule itself. Let a rival have 97%
of the best chain's work. Until the node has 97% of that chain's bodies, the next one may be invalid, and the rival would then win. So a rule that is
safe in that case commits nothing above the fork for that long, also when every body is valid, and stages all of them: hours and terabytes for the main job. Without
the wait, a liar withholds the invalid body until the commit.

That wait would also take nothing from a liar. A block that passes the built-in checks costs the same work as one that fails them, so whoever can
mine the heavier invalid branch can mine a heavier valid one, which is committed by right. The bug remains for invalid blocks that are mined by accident.

**The chain records do not help** ([297](297-invalid-chain-ends-a-rewinds-wait.md)). They stop commits only once the rejection has made the honest chain the heaviest. Stopping
them earlier is the second attempt. They do make the node report `deep_fork` afterward, even if the honest peers have left.

A sidecar is not affected, because its full node can undo blocks.

**Tests.** `executed_blocks_are_not_committed_on_the_work_of_a_rejected_branch`, and the expected failure `block_whose_confirmations_are_invalid_is_not_committed`.

## Executors that can revert

The proof above assumes that an executor never undoes a block. The ledger and engines with `max_unconfirmed_count` do. The model tester of fleets showed the bug with them:
the signers' source added 12 invalid blocks, the fleet committed the honest tip, and a reorg of 3 blocks left the followers off the chain.

**Fix.** If that count reaches the depth, the executor gets every block above the checkpoints and signatures as unconfirmed. The coordinator counts the depth at the last executed block, and the executor's thread finalizes no higher one.
A rival's work plays no part, so the stalls of 517 do not return.

| Option | Result |
| --- | --- |
| Lower the commit limit, as on a sidecar | Rejected on paper. Each advance would wait for a commit record, and the ledger holds only about 20 blocks of 1 MB beyond a depth of 100 |
| Stall if the executor cannot hold the depth | Rejected: a run of large blocks would stop a node for good. It finalizes the lowest block instead, with as many executed descendants as it holds |
| Count the depth for any `max_unconfirmed_count` | Rejected: an engine with a count of 5 would sync one block for each round trip, and gain little |

**Cost.** The testbed ran the ledger on three shared cores, with 1 MB blocks of signed payments and a depth of 100. One anchor had a checkpoint at the commit limit, so that no block was checked in this way, and the other had none.

| Workload | Figure | Checkpoint | None |
| --- | --- | --- | --- |
| 1,500 blocks, 8 peers, 1 Gbit/s; three alternating runs | Seconds to the tip | 26.8, 29.0, 26.9 | 31.2, 27.2, 31.1 |
| | CPU seconds | 73.7, 67.8, 66.7 | 78.5, 71.5, 76.5 |
| | First commit, in seconds | 1.7, 0.8, 0.3 | 3.2, 2.1, 2.5 |
| One peer of 20 Mbit/s; one run | First commit, in seconds | 2.1 | 38.0 |

The last row exceeds the 30 s of promise 4, as in [515](515-first-commit-waits-for-confirmations.md). The main job has checkpoints up to its last blocks, so only those pay; it was not run at full size.

**What stays open.** The built-in executor and engines that cannot revert, and the part of the depth that an executor cannot hold.

**Tests.** `block_that_only_invalid_blocks_bury_is_not_committed` and `commits_continue_if_the_undo_log_or_the_staging_quota_holds_less_than_the_depth`.
