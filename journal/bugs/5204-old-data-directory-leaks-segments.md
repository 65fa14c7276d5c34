# 5204: an old data directory never freed the newer segments

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** 1 GB of segments were never read or removed, and the node stalled with `disk_full`.

**Cause.** Recovery adopted only segments that followed the record's last number without a gap.

**Fix.** An open for writing removes those above the gap.

**Test.** `old_data_directory_frees_the_segments_that_it_does_not_know`.

**Cost.** That of 3105.
