# 5404: a disk that was absent under 0.5.0 hid committed bodies

**Found by** the model tester of the fixes to the store.

**Symptom.** 167 intact bodies were not served, and the guide said to delete their file.

**Cause.** Without a recorded absence, the longer of two files won. An abandoned tail keeps its whole allocation, and a sealed segment is truncated.

**Fix.** A valid seal ranks above the length. The guide asks for `verify` before a deletion.

**Test.** `longer_copy_without_a_seal_hides_no_body`.

**What remains.** The stale file can still win if it is sealed too, or neither is. Only the bodies could decide that. Neither file is deleted, and peers repair the hidden bodies.
