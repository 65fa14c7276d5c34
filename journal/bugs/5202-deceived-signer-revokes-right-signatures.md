# 5202: the repair of one deceived signer stopped every follower

**Found by** the model tester of the operator's tools.

**Symptom.** One signer had committed a fork up to 950 while the fleet was at 903. `fleet rewind` revoked the signatures up to 950 on every node.

**Cause.** The order took the highest abandoned commit of any node, although a signer signs only what a quorum has committed.

**Fix.** A signer reports its own highest signature above `--height`. Signers of 0.5.0 still report their commit.

**Test.** `rewind_of_one_deceived_signer_revokes_no_signature`.
