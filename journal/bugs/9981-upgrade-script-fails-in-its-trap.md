# 9981: `tools/test_upgrade.sh` exits with 123 after it has passed

**Found by** the model that checked the release candidate, in two runs of two.

**Cause.** Its exit trap killed a job that had finished, and `set -e` ended the trap there.

**Fix.** The trap ignores that error, also in `tools/test_old_stores.sh`. A copy of the script with that change exited with 0. No test covers it.
