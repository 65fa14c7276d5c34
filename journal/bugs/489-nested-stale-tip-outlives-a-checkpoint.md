# 489: after two reorgs, a stale tip outlives the checkpoint that selects another chain

**Found by** the second model tester of the chain records. It is a gap of the fix of [487](487-stale-tip-outlives-a-checkpoint.md). Release 0.3.0 has no such wait.

**Symptom.** After reorgs of one and of two blocks near 1,000 and a rewind far below them, a checkpoint of a lighter chain's first block left the node in `header_unavailable`.

**Cause.** The first stale tip forks from a block that the second reorg replaced, so the rewind keeps its fork height, and it has no sample at the checkpoint.

**Not fixed, and not attempted in code.** The record of an honest chain that an invalid one has replaced looks the same. With a lowered fork, a checkpoint that only excludes the invalid
chain could end it, as in [292](292-deep-fork-displaces-another.md), so safety wins. A checkpoint further above the fork contradicts a sample, and ends the stall.

**Later change.** Since [2008](2008-shared-checkpoint-ends-a-record.md), it needs no reorg, and the fork height plays no part. A checkpoint between the fork and the next sample looks
exactly like one between the last shared sample and the fork, which must not end the record. The reason now names the height that is enough: above 523 for the tester's fork at 520.

**Test.** The expected failure `checkpoint_between_the_fork_and_the_next_sample_ends_a_record`.

**Since the [chain records](../chain-records.md) were unified.** The stall remains, and now names the tip that `chainsync chain-records remove` takes. Test: `removal_ends_a_record_whose_samples_miss_the_checkpoint_above_its_fork`. No expected failure is left. The known issues list the remaining stall under [703](703-checkpoint-leaves-a-chain-record.md).
