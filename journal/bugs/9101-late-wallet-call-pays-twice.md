# 9101: a wallet's payment runs long after its client has left

**Found by** the model tester of the payment endpoint, on real processes. It is the rest of 8003.

**Symptom.** The sidecar's disk takes no write for 20 s, or idle clients hold all connection slots. A `sendtoaddress` times out after 10 s, and `listtransactions` lacks its payment. The client pays again, and both calls run.

**Cause.** Only some of the waits before a wallet's call had a deadline.

**Fix.** One check directly before the call is passed on: after 8 s it gets 503. The time counts from the kernel's receipt of the request (`TCP_INFO`), which covers the listen backlog and a paused process.
For batches, see [9105](9105-late-wallet-call-in-a-batch.md). A closed connection is no evidence, because a client may close its half and still read.

**Cost.** A payment gets 503 if the checks before it take over 8 s, such as the first read of all uncommitted blocks. A client must look for its payment until 8 s have passed.

**Test.** `payment_of_a_wallet_is_not_passed_on_long_after_its_arrival`.
