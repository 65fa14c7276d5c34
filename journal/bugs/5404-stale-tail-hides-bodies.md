# 5404: a disk that was absent under 0.5.0 hid committed bodies

**Found by** the model tester of the fixes to the store.

**Symptom.** 167 intact bodies were not served, and the guide said to delete their file.

**Cause.** Without a recorded absence, the longer of two files won. An abandoned tail keeps its whole allocation, and a sealed segment is truncated.

**Fix.** A valid seal ranks above the length. The guide asks for `verify` before a deletion.

**Test.** `longer_copy_without_a_seal_hides_no_body`.

**The rest.** The stale file could still win if it was sealed too, or neither was. The node and the commands that read bodies now verify the indexed bodies in each file against their headers, and use the file with the most intact ones.

**Test.** `copy_with_other_content_hides_no_body`.

**Cost.** While a segment has two files, each start reads the index and both files. It compares at most 64 segments, and ranks further ones by seal and length.
