# 6105: a failed `savemempool` says that a logged payment is not logged

**Found by** the model tester of the latest fixes, on `b6e54cd8`, before any release.

**Symptom.** While the full node could not write its mempool, each repeat of a replacement got 503 "not logged", although the sidecar had logged it and sent it.

**Cause.** The save follows the write of the log, and its failure had the same error.

**Fix.** In part: the error now says that the payment is not acknowledged, and names the cause. `log_failure` still does not show it.

**Test.** None.
