# 5909: a payment stays replaced although its replacement cannot be mined

**Open. Found by** the payment model, in 4 of 300,000 seeds. It has not been shown on real processes.

| Seeds | History |
| --- | --- |
| 82,534, 140,199, 215,291 | A wallet's payment W replaces P. Before its record, a block has a conflict of W, and another conflict is logged. W counts as replaced by that one, so P stays cancelled |
| 225,173 | The child of a void replacement had replaced P, which has returned. The endpoint acknowledges the mined original again, which makes it later than its replacement, so the child stops P again |

**Why it is open.** In the first, the log cannot order W and its concurrent conflict, and the other choice would revive a replaced payment. An exclusive lock for a wallet's call would order them, and was [rejected](../payment-order.md) for its cost.
A real wallet makes such a W only with `bumpfee`. For the second, retirement would have to follow the ancestors, whose state is derived after it. That was not tried.

In both, the replacement was acknowledged, nobody pays twice, and sending P to the endpoint again returns it.

**Tests.** The expected failures `payment_returns_if_its_replacement_by_a_wallet_is_void_before_its_record` and `returned_payment_stays_current_if_the_mined_conflict_of_an_ancestor_is_acknowledged_again`.
