# 3710: segment directories exhausted the descriptors

**Found by** the model tester of limits, on real processes.

**Symptom.** 28 directories started under a limit of 128, and the store and the API then failed with `EMFILE`.

**Cause.** The count of the store's descriptors was a constant.

**Fix.** Each listed directory counts as six.

**Test.** `segment_directories_count_against_the_descriptor_limit`.

**Cost.** Three of the six are used only on tmpfs.
