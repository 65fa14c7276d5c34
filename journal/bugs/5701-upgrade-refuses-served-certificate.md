# 5701: a node with an expired or CN-only API certificate did not start after the upgrade

- **Found by** the model tester of the fixes to restores and the API.
- **Symptom.** A config that 0.5.0 ran made `run` exit with 1: "commands on other hosts would refuse it".
- **Cause.** The fix of 3906 exempted only a certificate that equals `api_certificate.der`, which 0.5.0 does not write.
- **Fix.** Without that copy, a start and `config check` warn. A reload still refuses every unusable certificate but the served one, also if it turns TLS on.
- **Test.** `unusable_certificate_without_a_served_copy_fails_a_reload_but_no_start`.
- **Cost.** A new node also starts with such a certificate, with a warning. Its local commands work.
