# 3307: concurrent payments of a wallet are not logged

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** With 64 clients, up to half of the acknowledged `sendtoaddress` payments never reached the log.

**Cause.** The lookup met the full node's full work queue, and the endpoint answered with success anyway.

**Fix.** The lookup is repeated for 60 s, and then the answer is 502. See K2.

**Tests.** `payments_of_a_wallet_are_logged_although_its_clients_fill_the_work_queue`.

**Cost.** Three more calls for each wallet's payment.
