# 5203: an interrupted `mv` hid the intact segment

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** `verify` reported about 310 bodies as missing or truncated.

**Cause.** The first directory with the name was read, which had the partial copy.

**Fix.** The longest copy is used, with a warning that names both. Pruning removes all copies.

**Test.** `partial_copy_of_a_segment_hides_no_body_and_is_pruned_with_it`.

**Cost.** That of 3105. A copying tool that preallocates gives copies of equal length, of which the first is still used.
