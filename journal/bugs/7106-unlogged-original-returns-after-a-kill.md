# 7106: an unlogged original cancelled its acknowledged replacement after a kill

**Found by** the model tester of the clients and connectors, on real processes.

**Symptom.** Beside ordinary peers, the log lacked the direct A that the acknowledged B had replaced. After a kill, the full node's wallet submitted A, and the sidecar gave up B.

**Cause.** A had a new time in the mempool, so it counted as the later spend. The mempool had never compared the two.

**Fix.** A new direct payment whose fee rate is not above that of an acknowledged, current conflict cannot have evicted that. It is logged only once the full node has refused the replay of the conflict, and has caught up after its start.

**Not built.** Cancelling the cheaper payment at once: it may be a new spend of a coin that a block or a direct replacement has freed, which the same poll finds only afterwards.

**Tests.** `unlogged_original_does_not_replace_an_acknowledged_payment_after_a_kill` and `cheaper_direct_conflict_is_ordered_only_once_the_mempool_has_refused_the_replay`.

**Cost.** Such a payment is logged and broadcast one poll later. A still wins if the mempool refuses B, as when A has got children with higher fees: that looks the same as a later direct payment.
