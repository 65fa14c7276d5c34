# 3707: a sync of small blocks exceeded the RSS bound

**Found by** the model tester of limits, on real processes.

**Symptom.** Peak RSS was 266 to 315 MiB against 256, now 180 to 225.

**Cause.** Each thread's heap kept its own peak.

**Fix.** [One arena](../allocator.md), lasting threads for the ledger, and reservations for the API's reply buffers.

**Test.** `threads_share_one_heap`.

**Cost.** All threads share the allocator's lock. A reply that finds no memory has a buffer of 16 KiB.
