# 369: no alert fired for a node that alternated between `stalled` and `syncing`

**Found by** the model tester of the operator's tools, on a real Prometheus. Release 0.3.0 has the same rules.

**Symptom.** Two nodes stayed at height 0 for 20 minutes without an alert. One had only liars that dripped headers, and the other was restarted every 90 s.

**Cause.** Each alert needed one state without a break, and each change reset its timer.

**Fix.** `ChainsyncNoProgress` needs only some sample of `syncing`, and none of `synced`, in each five minutes.

**Test.** The case with interrupted series in `alerts_test.yml`.
