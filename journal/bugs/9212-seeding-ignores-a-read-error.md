# 9212: the seeding of a site published the manifest without an unreadable pack

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** The guide's commands exited with 0 although the first `tar` had failed.

**Cause.** A pipeline has the exit status of its last command.

**Fix.** `find` and `cp` replace it, since not every `sh` has `pipefail`.

**Test.** `documented_seeding_publishes_no_manifest_if_a_pack_is_unreadable`.
