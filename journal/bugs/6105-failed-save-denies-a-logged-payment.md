# 6105: a failed `savemempool` says that a logged payment is not logged

**Found by** the model tester of the latest fixes, on `b6e54cd8`, before any release.

**Symptom.** While the full node could not write its mempool, each repeat of a replacement got 503 "not logged", although the sidecar had logged it and sent it.

**Cause.** The save follows the write of the log, and its failure had the same error.

**Fix.** The error says that the payment is not acknowledged, and names the cause. `log_failure` has it until a save succeeds, which each poll tries.
The 503 stays: without the save, a killed full node could mine the [replaced payment](K8-killed-full-node-mines-a-replaced-payment.md).

**Test.** `status_shows_that_replacements_fail_while_the_full_node_cannot_save_its_mempool`.
