# 9211: a role's keys pass through `AWS_PROXY_URL`

**Found by** the model tester of the operator's tools, on real processes with mocks. It is the rest of [8601](8601-role-keys-pass-through-a-proxy.md).

**Symptom.** With `credentials=instance`, that proxy read the role's secret key and session token, also if the bucket had TLS.

**Cause.** `object_store` gives the credential providers the bucket's client options, with the proxy.

**Fix.** An `http://` request with credentials uses that proxy only if it goes to the bucket's endpoint.

**Test.** `proxy_of_a_bucket_applies_to_its_plain_endpoint_but_not_to_the_credential_service`.
