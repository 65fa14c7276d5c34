# 8801: nobody announces the ancestors of a refused payment

**Found by** the model tester of the payment fixes, on real processes. It is the rest of 8303.

**Symptom.** Beside ordinary peers, a wallet makes 25 chained payments directly while its peer hangs, and the endpoint acknowledges the 26th. After a kill of the full node, the wallet returns the 25 to the mempool without announcing them. Nothing was mined in 150 s, and `waiting_count` was 1. With 24 direct payments, all were mined.

**Cause.** `correct_listing` in `payments/view.rs` added the ancestors of payments that are broadcast from the log, or acknowledged and listed. A refused one is neither.

**Fix.** After the same minute as for a listed payment, it also adds the listed ancestors of an acknowledged, current payment that is refused. The search passes refused ancestors too.

**Test.** `listed_ancestors_of_a_refused_payment_are_announced_beside_ordinary_peers`.
