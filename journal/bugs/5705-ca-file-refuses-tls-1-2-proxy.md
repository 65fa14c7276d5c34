# 5705: `--ca-file` could not reach a node behind a TLS 1.2 proxy

- **Found by** the model tester of the fixes to restores and the API.
- **Symptom.** `status --api https://PROXY --ca-file FILE` failed with the alert `ProtocolVersion`. 0.5.0 worked.
- **Cause.** The fix of 3906 moved `--ca-file` to the connector of the local node, which offered only TLS 1.3.
- **Fix.** With `--ca-file`, it also offers TLS 1.2, and verifies that handshake's signature. The listener and local commands keep to TLS 1.3.
- **Test.** `command_with_a_ca_file_reaches_a_tls_1_2_server_only_if_that_has_the_key`.
