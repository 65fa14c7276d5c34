# 703: a checkpoint leaves the record of a chain that it excludes (open)

**Symptom.** The node stalls with `header_unavailable`, and names the tip for `chainsync chain-records remove`.

**Cause.** No sample proves the exclusion. In seed 8420264 of `mixed`, the checkpoint at 125 is between the samples at 122 and 130.
In seed 91000488 of `outages`, which 0.4.0 passes, a corrupt header at 6832 unlinks the excluded block at 1062 from the recorded tip.

**Tests.** `checkpoint_between_two_samples_ends_the_record_of_an_excluded_chain` and
`checkpoint_ends_the_record_of_an_excluded_log_with_a_corrupt_header` are expected to fail.
