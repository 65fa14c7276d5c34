# 5107: the manual promised `/orders` and `/anchor` on `api::Api`

**Found by** the model tester of the clients.

**Symptom.** Both paths answer 404 on an embedded node.

**Cause.** They need the config file and a restart of the process, so only the daemon adds them.

**Fix.** The manual says so. Serving them from the library would be a new feature.

**Test.** None; the code is unchanged.
