# 8602: the documented restore dropped a sidecar's payments and the stored orders

**Found by** a model tester, on real processes.

**Symptom.** The restore ended with `OK`, and the guide then said to delete the old directory, with the only copy of an acknowledged payment.
The checkpoints and `revoked_height` of fleet orders went the same way.

**Cause.** A mirror has neither `payments.wal`, `payments.lost` nor `orders.toml`, and the guide did not copy them.

**Fix.** The guide's commands copy them, and the payment files of release 0.4.0, before the node runs. So the orders apply before any commit, and no copy overwrites
a payment that the endpoint accepts during the restore. An empty `commit.new` lets the store be created beside them. An unfinished rewind is left out, since it is that of the old store.

**Tests.** `documented_restore_keeps_the_payments_and_the_orders` and `documented_restore_commits_no_block_that_the_config_or_an_order_excludes`.

**Cost.** The old directory must be `./aside`, or named in `ASIDE`. `verify --mirror` read no orders until [9202](9202-backup-test-ignores-orders.md).
