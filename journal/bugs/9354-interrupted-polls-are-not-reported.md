# 9354: behind a proxy that drops batches, no direct payment is sent, and nothing says so

**Found by** the model that ran the release checks, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** A direct payment stayed in the full node's mempool for the 25 s of the run. The sidecar was ready, and its status had no failure.

**Cause.** Only logged payments are broadcast, and the log reads them in batches. The tracker left each failed call to the full node's state, whose own calls succeeded.

**Fix.** `log_failure` has the error once the full node has answered only the first calls of each poll for 8 s. The stall is safe, and ends when the proxy passes batches.

**Test.** `status_shows_that_each_poll_of_the_log_is_interrupted`.
