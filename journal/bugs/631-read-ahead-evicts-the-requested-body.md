# 631: The read-ahead evicts a requested pruned body

**Found by** the model tester of the clients. Release 0.3.0 has it too.

**Symptom.** Two clients requested old blocks from a pruned sidecar. It closed one of them 1 ms after a request for a block that it had just fetched.

**Cause.** The request found its body in memory, and then evicted the oldest entries, that body included, for its read-ahead.

**Fix.** The eviction skips the requested entry.

**Test.** `read_ahead_does_not_evict_the_requested_body`.
