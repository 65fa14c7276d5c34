# 5508: the payment tests became less strict

**Found by** the model that read the changed tests of [the new order](../payment-order.md) a second time.

| Weaker check | Now |
| --- | --- |
| Any later conflict excused a missing payment | Not one that has lost to an earlier payment in a block, unless it is replaced itself |
| A payment that the log had dropped counted as a new send | Only one that the log never had does |
| Losses were checked only at the end, and the replacement policy was fixed | Each seed has a second history, with about four more checks and a new policy at each kill. The first history has the same draws as before |
| No test asserted error -32603 | `batch_that_fills_the_disk_keeps_its_other_results_and_gets_an_error_for_each_payment` covers both paths |
| No test damaged a file of release 0.5.0 | See [5506](5506-upgrade-hides-a-corrupt-record.md) |

The model still has no wallet's payment that the mempool refuses.

## A retired replacement did not return

The stricter model failed for 2 of 40,000 seeds, 14,548 and 35,593. B(x, y) replaces A(x), a block has A, and N(y, z) replaces E(z). A reorg removes A, and a block has E. N cannot be mined, but B stays cancelled, because [3306](3306-unrelated-payment-cancels-a-returned-one.md) retired it. The log replays A instead, unless that is replaced too.

Retiring B without cancelling it failed for 5 of 60,000 seeds, and replayed a replaced payment in two of them. That is worse, so it was undone.

**Cause.** Retirement cancelled B, ended its role as a replacement and moved it to the end of the log. Only one effect was needed: while B is superseded, it must not supersede its own conflicts.

**Fix.** Retirement is a flag with that one effect. A record sets or clears it in place whenever an entry is about to be superseded or cancelled, so that the entry keeps the effect that it has then.
With it and the fix of [5906](5906-commit-cancels-the-child-of-a-replaced-payment.md), 4 of 300,000 seeds fail ([5909](5909-void-replacement-counts-as-replaced.md)). Before, 20 of the first 143,234 did.

**Test.** `replacement_returns_after_a_reorg_if_the_spend_of_its_freed_coin_becomes_void`, and both seeds.

**Cost.** Two flag bits of a record. Release 0.5.0 reads the new record as a cancellation of B.
