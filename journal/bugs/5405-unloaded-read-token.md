# 5405: local reads failed until a new read token was loaded

**Found by** the model tester of the fixes to the store.

**Symptom.** `status` got 401 although it could read a valid admin token.

**Cause.** Since 3505, a `GET` tried only the read tokens.

**Fix.** With TLS, which identifies the node, the admin tokens follow. The error names the reload.

**Test.** `local_read_with_tls_works_before_the_reload_of_a_new_read_token`, `local_command_sends_no_admin_token_for_a_read`.

**What remains.** Without TLS the read still fails, on purpose: any listener could get the admin token with a 401.
