# 321: A signer undoes its operator's `invalidateblock`

**Found by** a model tester of the clients and connectors.

**Symptom.** Seconds after the operator had invalidated a block, `litecoind` was back on it, with no log line, and the signer signed it.

**Cause.** The sidecar reconsidered a marked block if `signed_height` was present, which it took to mean a follower. Signers have one too.

**Fix.** A signer reconsiders only blocks that a quorum has signed. Every such call is logged.

**Cost.** A follower that becomes a signer believes the marks of its earlier rollbacks on unsigned blocks.

**Test.** `signer_honors_the_mark_of_its_operator`.
