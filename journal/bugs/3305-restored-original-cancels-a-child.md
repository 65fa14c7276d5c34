# 3305: a restored original cancels an acknowledged child

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** After an eviction and a kill, A from `mempool.dat` replaced its direct replacement B and the acknowledged child of B.

**Cause.** Only a refusal as a conflict ordered A and B, and the full node had refused A for its fee.

**Fix.** B is ordered when it is first logged. See [the order](../payment-order.md).

**Tests.** `new_conflict_replaces_an_acknowledged_payment_unless_it_is_restored_or_has_left`.

**Cost.** One lookup of the mempool and the stale blocks for each listing with new conflicts.
