# 8601: a role's keys pass through `HTTP_PROXY`

**Found by** the model tester of the store's fixes, on real processes with mocks. With `credentials=instance` and a bucket with TLS, the proxy saw the role's secret key and session token.

**Cause.** The fixes of 7103 and 8107 decided once for each mirror whether the proxy variables apply. But the same connector serves the credential service, which speaks plain HTTP.

**Fix.** That was the third bug in this decision, so each request now makes it by its own scheme: a mirror with credentials sends no `http://` request through those variables. It costs a second HTTP client, without root certificates.

**Test.** `proxy_variable_does_not_apply_to_the_credential_service_of_a_bucket_with_tls`.
