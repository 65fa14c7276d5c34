# 8004: a wallet's payment was sent after a 502 and a refusal

**Found by** the model tester of the payment fixes, on real processes. The last fix of [5908](5908-bumpfee-ignores-walletbroadcast.md) caused it, and no release has it.

**Symptom.** After a restart, the 26th payment of a chain got 502, and then -26 from `sendrawtransaction`. The client paid again, and the wallet submitted the first payment at its next load.

**Cause.** The log had no record of it, so it counted as a new direct payment.

**Fix.** If the mempool refuses it, it is logged as cancelled. Only an acknowledgment returns it.

**Test.** `refused_payment_of_a_wallet_is_cancelled_until_the_running_full_node_has_broadcast_one`.
