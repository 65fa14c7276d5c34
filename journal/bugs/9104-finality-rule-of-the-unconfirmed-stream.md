# 9104: the documented rule let a client take an abandoned block for final

**Found by** the model tester of the clients, on real processes.

**Symptom.** A client of the unconfirmed stream that had not yet read a revert saw `committed_height` above its block, and called that block final.

**Cause.** `/status` is not ordered with the stream, and the docs named only the height.

**Fix.** The docs require the hash too.

**Test.** None in the project, since only the docs changed. The tester's client passes with the new rule.
