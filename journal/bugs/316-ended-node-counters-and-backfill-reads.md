# 316: wrong reports of an ended node, after a storage fault and during a backfill

**Found by:** the model testers of the clients and of the store.

**Symptom:** An embedded node that had ended answered `/readyz` with 200 for 12 s.

**Cause:** Its last snapshot stayed `synced` until it aged.

**Fix:** The driver withdraws `synced` as the first step of ending, whatever the reason.

**Test:** `node_that_has_ended_is_not_ready`.
