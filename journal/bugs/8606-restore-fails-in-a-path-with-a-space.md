# 8606: the documented restore failed in a directory whose path has a space or a comma

**Found by** a model tester, on real processes.

**Symptom.** It exited with "mirrors is invalid: item 2", and wrote nothing.

**Cause.** The guide put `$PWD` into a URL in `CHAINSYNC_MIRRORS`, whose list is split at spaces and commas.

**Fix.** The guide percent-encodes the path, which also covers quotes, `#`, `?` and `%`.

**Test.** `documented_restore_accepts_any_working_directory`.
