# K35: a clock skew orders payments wrongly

**Found by** a model reviewer of the records.

**Symptom.** By the code, a skew kept the older of two conflicting payments.

**Cause.** The mempool's time was compared with the sidecar's.

**Fix.** An acknowledgment records the time of its own entry in the mempool, so only the full node's clock counts.

**Tests.** `no_history_loses_a_protected_payment_or_sends_a_replaced_one`, whose clocks differ by 1,000 s.

**Cost.** Eight bytes a record.
