# 9205: a client with newer blocks kept a restore from ending

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** The restore of a sidecar without signers never exited if its full node had one block more than the backup. The same held for any such node that a synced node dialed.

**Cause.** An inbound peer with newer headers counted as a peer, so the node looked for no end of its mirrors. But beside a listed mirror such a peer confirms nothing (2267), so the node never became `synced` either.

**Fix.** It counts only if signers or a checkpoint can commit its blocks.

**Test.** `restore_ends_beside_an_inbound_client_with_newer_blocks`. Beside a silent mirror, the test of 2267 now expects `mirror_failed`, at the same height.
