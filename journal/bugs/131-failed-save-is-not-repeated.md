# 131: A failed save is not repeated before a reorg

**Found by** the model tester of the clients. The fix of bug [128](128-save-misses-a-slow-reorg.md) missed it.

**Symptom.** The full node was restarted, or paused for 6 s, during the save. An invalid branch then evicted up to 3,700 of 4,000 payments, and the status was `synced`.

**Cause.** One failure ended the saves for that pair of tips, and released the offer.

**Fix.** The offer waits for up to three attempts, within its 20 s, and the count restarts when the full node is down. Each failure also saves the copy of 128.

The tester also noted that only a sidecar with signers reserved space for the file. Any other now does at its first payment.

**Cost.** A save that always times out delays a reorg by 15 s instead of 5 s.

**Tests.** `failed_save_is_repeated_before_a_reorg`, and `payment_that_arrives_during_the_download_of_an_invalid_branch_returns_to_the_mempool` for the reserve.
