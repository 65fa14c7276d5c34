# 2130: an older conflict replaces an acknowledged child

**Found by** a model tester on real processes.

**Symptom.** The log has B, a fee bump of P, but the network mines P. The endpoint acknowledges C, which spends P. A reorg mines P again a little later.
P commits and C is valid, but C is never replayed.

**Cause.** During the reorg the sidecar replays B, which evicts P and C. The replay gives B a new time in the mempool, so it counted as the later spend, and P and C became tombstones.

**First fix.** If a payment or a descendant was acknowledged after the conflict was logged, both sides stayed until a commit. That still lost C if the conflict came after it,
and a direct resend of B no longer replaced P.

**Fix.** [Replacement is derived](../payment-log.md#derived-replacement) from the order of the log and the current chain, so C is replaced only while P is.

**Tests.** `child_returns_whenever_a_block_has_its_replaced_parent`, `payment_returns_if_its_replacement_loses_to_another_payment_that_it_replaced`
and `replaced_payment_that_is_sent_directly_again_replaces_its_conflict`, on `litecoind`.
