# 5304: an order with a checkpoint below the fork revoked the right signatures

**Found by** the model tester of the fixes to backups and orders. It was in no release.

**Symptom.** A repeated older order made a deceived signer `synced` on its fork, and revoked the fleet's signatures.

**Cause.** The first fix of 5201 took the word of any node with the checkpoint's block that the other side of its conflict was abandoned.

**Fix.** The command revokes that block only if one signer of every quorum contradicts it. One of those has signed it, and has left it since.

**Test.** `rewind_of_one_deceived_signer_revokes_no_signature`.
