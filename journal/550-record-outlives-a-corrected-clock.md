# 550: a chain that a fast clock admitted stops commits after the correction (partly fixed)

**Found by** the model tester of the fix of bug [297](297-invalid-chain-ends-a-rewinds-wait.md), which caused it. Release 0.3.0 has no such wait.

**Symptom.** While a node's clock was a day ahead, two liars extended its tip at 1,000 by 7 and 8 future-dated blocks, and left. After the correction it stayed at 900 with
`header_unavailable`, although 905 was due.

**Cause.** The lighter extension has a chain record, which has no timestamp. While that outweighs the main log, the work rule commits nothing, also below the fork.

**Fix.** While a verified chain that is ahead of the clock has a record's work, that record stops only the blocks above its last sample in the main log. It does not end,
because a clock that is now behind looks the same. Once the commits reach that sample, the node stalls as before.

**Cost.** A liar with that much future-dated work makes a rewound node commit the shared blocks again.

**What remains.** A restart deletes the future chain's spool, and the stall returns until the honest chain has the record's work, or until a checkpoint above the fork.
Committing the shared blocks below every record would be safe, but changes what a node commits after every rewind and every cut for corruption. That was not attempted.

**Tests.** `record_that_a_fast_clock_created_stops_no_commit_below_its_fork`, and the expected failure `record_that_a_fast_clock_created_stops_no_commit_after_a_restart`.
