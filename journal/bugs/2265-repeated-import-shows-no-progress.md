# 2265: an import after a restart of the engine showed no progress

**Found by** a model tester on real processes.

**Symptom.** The engine was killed at 88% of an import. While it imported again at its full rate, `imported_bytes` stood still for 36 s, and the node was stalled with `executor`.

**Cause.** The status kept the maximum over all attempts, so that an engine which keeps failing is a stall.

**Fix.** The status has the current attempt. Its bytes are progress, unless the previous attempt failed no further than an earlier one.

**Test.** `repeated_import_is_progress_unless_it_keeps_failing`.
