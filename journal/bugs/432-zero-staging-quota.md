# 432: `staging_quota = "0B"` committed nothing and reported no stall

**Found by:** the second model tester of the operator's tools.

**Symptom:** The node stayed `syncing` at height 0.

**Cause:** The window admits a run only while the staged bytes are below the quota.

**Fix:** `Node::validate` refuses 0.

**Test:** `staging_quota_of_zero_is_refused`.
