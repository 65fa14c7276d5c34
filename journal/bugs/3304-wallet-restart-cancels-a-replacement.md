# 3304: a wallet's restart cancels an acknowledged replacement

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** The wallet submitted its replaced payment at its start, and the sidecar broadcast that instead of the acknowledged replacement.

**Cause.** A new time in the mempool counted as a direct resend.

**Fix.** Only the endpoint orders a known payment again. See [the order](../payment-order.md).

**Tests.** `replaced_payment_that_returns_to_the_mempool_replaces_its_conflict_only_at_the_endpoint`.

**Cost.** A direct resend no longer revives a replaced payment.
