# 9652: errors have the password of `AWS_ENDPOINT_URL`

**Found by** the model tester of the operator's tools, as a lead.

**Cause.** `object_store` names the request's URL in its errors, and only the keys and the token were removed from that text.

**Fix.** The endpoint's password is removed too.

**Test.** `error_does_not_have_the_password_of_the_endpoint_variable`.
