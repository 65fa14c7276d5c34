# 375: The mempool's copy returns a cancelled payment

**Found by** the model tester of the second fix of [128](128-save-misses-a-slow-reorg.md), which caused it. It was in no release.

**Symptom.** An operator stopped the full node, and started it with `-persistmempool=0` to drop a waiting payment. A valid reorg came in between, and the sidecar then submitted and announced the payment.

**Cause.** Any reorg while RPC was down saved the copy.

**Fix.** It does so only while the full node is still connected to the listener. Otherwise the reorg reaches it only after a new poll, and so after a save.

**Open in 0.4.0.** If a payment is replaced after the last answered listing, and an invalid branch then evicts the replacement, the original returns. The sidecar never saw the replacement, which is the open part of 128, and a
save has the same limit. Both spend the same input, so only one can be mined.

**Test.** `payment_that_a_restart_drops_does_not_return_after_a_reorg`. `payment_that_is_replaced_after_the_last_listing_does_not_return` was expected to fail.

**Closed** by the [payment log](../payment-log.md). The last test passes with a replacement through the endpoint. A restart of the full node can no longer cancel a payment, since a kill must not; the first test is now `cancelled_payment_does_not_return_after_a_reorg`.
