# 610: the first upgrade step of 0.2.0 could not be run on a sidecar

**Found by:** the second model tester of the operator's tools.

**Symptom:** `rewind` refused the config of a sidecar of 0.1.0.

**Cause:** The step that makes such a config valid came later in the changelog.

**Fix:** The first step refers to it.

**Test:** None; only the changelog changed. The tester's script follows the old order.
