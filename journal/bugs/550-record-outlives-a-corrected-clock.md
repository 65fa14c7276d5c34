# 550: a chain that a fast clock admitted stops commits after the correction

**Found by** the model tester of the fix of bug [297](297-invalid-chain-ends-a-rewinds-wait.md), which caused it. Release 0.3.0 has no such wait.

**Symptom.** While a node's clock was a day ahead, two liars extended its tip at 1,000 by 7 and 8 future-dated blocks, and left. After the correction it stayed at 900 with
`header_unavailable`, although 905 was due.

**Cause.** The lighter extension has a chain record, which has no timestamp. While that outweighs the main log, the work rule commits nothing, also below the fork.

**Not fixed.** One attempt was undone, because it caused [381](381-future-headers-hide-a-record.md).
Ending the record would be unsafe, because a clock that is now behind looks the same. Committing the blocks that every heavier
record is known to have would be safe, but changes what a node commits after every rewind and every cut for corruption. The stall ends once the honest chain has the record's
work, or with a checkpoint above the fork.

**Test.** The expected failures `record_that_a_fast_clock_created_stops_no_commit_below_its_fork` and `record_that_a_fast_clock_created_stops_no_commit_after_a_restart`.

**Since the [chain records](../chain-records.md) were unified.** The stall remains, and now names the tip that `chainsync chain-records remove` takes. Test: `removal_ends_a_record_that_a_fast_clock_created`. No expected failure is left. The known issues list the remaining stall under [703](703-checkpoint-leaves-a-chain-record.md).
