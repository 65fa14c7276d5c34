# 7103: a mirror's password went to the host in `HTTP_PROXY`

**Found by** the model tester of the clients, on real processes.

**Symptom.** With that variable, the password of an `http://` mirror reached a host that the config does not name.

**Cause.** The HTTP library applies the proxy variables by default, and a proxy reads a plain request.

**Fix.** They do not apply to an `http://` URL with a password, or to an `http://` endpoint of a bucket with keys. Other URLs keep them, since some hosts have no other route.

**Test.** `proxy_variable_applies_to_a_plain_url_only_without_a_password`.

**Cost.** Such a mirror behind a proxy needs `https://`, or for a bucket `AWS_PROXY_URL`.
