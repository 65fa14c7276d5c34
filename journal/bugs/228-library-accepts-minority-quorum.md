# 228: the library accepted a minority quorum

**Found by:** the second model tester of the clients.

**Symptom:** `Node::start` and `NodeHandle::reload` accepted one of three signers as a quorum.

**Cause:** Only the parser of config files checked the signers.

**Fix:** The library runs the same check at start and on each reload.

**Test:** `library_refuses_the_signers_that_a_config_refuses`.
