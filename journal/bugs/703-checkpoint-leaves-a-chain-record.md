# 703: a checkpoint leaves the record of a chain that it excludes (partly fixed)

**Open in part.**

**Symptom.** The node stalls with `header_unavailable`, and names the tip for `chainsync chain-records remove`.

**Cause.** No sample proves the exclusion. In seed 8420264 of `mixed`, the checkpoint at 126 is between the samples at 122 and 130.
In seed 91000488 of `outages`, which 0.4.0 passes, a corrupt header at 6832 unlinks the excluded block at 1062 from the recorded tip.

**Fix of the first.** The reload deleted the spool that had the proof. `sample_excluded_blocks` now adds that spool's block at the checkpoint to the record first.
The record is only suspended, like any other that a checkpoint excludes. On real processes, the node stalled at the checkpoint before, and now reaches the tip.

**What remains.** The node has lost the chain's headers before it gets the checkpoint, by a restart, the spool quota or corruption.

**Tests.** `checkpoint_between_two_samples_ends_the_record_of_an_excluded_chain` and `checkpoint_between_two_samples_ends_the_record_of_a_spooled_chain`.
`checkpoint_ends_the_record_of_an_excluded_log_with_a_corrupt_header` is expected to fail.

**Attempt at the second, undone.** A prototype took the intact record at the checkpoint for an ancestor of the tip, despite the corrupt record between them. It passed the expected failure.
But a lost write can leave a replaced branch there ([107](107-stale-header-records.md)), with the same bytes on disk. The checkpoint would then end the record of a chain that has it, and a lighter one could be committed.
