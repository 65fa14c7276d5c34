# 8107: a bucket with TLS ignored `HTTPS_PROXY`

**Found by** the model tester of the fixes to the store and the commands, on real processes.

**Symptom.** With `AWS_ALLOW_HTTP=true` and keys, the node dialed an `https://` endpoint directly. The fix of 7103 caused it, and no release has it.

**Cause.** That option was taken to mean a plain URL.

**Fix.** The scheme of the endpoint decides.

**Test.** `proxy_variable_applies_to_a_bucket_with_keys_only_over_tls`.
