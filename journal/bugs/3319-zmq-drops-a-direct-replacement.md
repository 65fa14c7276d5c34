# 3319: ZMQ drops a direct replacement

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** A published replacement of an acknowledged payment was lost at a kill, and the original was replayed.

**Cause.** Every entry since the subscription counted as concurrent.

**Fix.** Only conflicts that were logged since the notification arrived, or that are queued behind it, can be later. See [the order](../payment-order.md).

**Tests.** `new_conflict_replaces_an_acknowledged_payment_unless_it_is_restored_or_has_left`.

**Cost.** A notification with a conflict is durable only once the full node answers a lookup.
