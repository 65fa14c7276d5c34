# K2: a wallet's payment is acknowledged and not logged

**Found by** a model reviewer of the records; the model tester of the sidecar showed it on real processes.

**Symptom.** On a full disk, `sendtoaddress` succeeded, and the payment was lost with the wallet.

**Cause.** A 503 after the call would make its client pay twice, so the endpoint answered with success.

**Fix.** While the log fails, it answers 503 before the call. A failure during the call is repeated for 60 s, and then gives 502 with the id, which already meant that the call may have run.

**Tests.** `payment_is_not_acknowledged_while_the_disk_is_full_and_its_write_is_repeated`. No test reaches the 502.

**Cost.** A client that repeats a wallet's call after a 502 pays twice, as after a lost reply.
