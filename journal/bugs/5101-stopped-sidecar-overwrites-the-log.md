# 5101: a stopped sidecar overwrites the log of its successor

**Found by** the model tester of the clients, on real processes.

**Symptom.** In one process, a tracker that was in a slow call outlived its node, and wrote over an acknowledged payment.

**Cause.** The driver released the data directory without waiting for the payment threads.

**Fix.** It closes the log first, so that each later read and write fails. A call may take 30 minutes, so it does not join the tracker.

**Tests.** `closed_log_does_not_change_the_file_of_its_successor`.

**Cost.** None.
