# 3706: a ledger node that wrote snapshots exceeded its RSS bound

**Found by** the model tester of limits, on real processes.

**Symptom.** Peak RSS was 382 to 395 MiB against 368 on 32 cores. It is now 275 on three.

**Cause.** Each thread's heap kept its own peak.

**Fix.** [One arena](../allocator.md), lasting threads for the ledger, and reservations for the API's reply buffers.

**Test.** `threads_share_one_heap`.

**Cost.** All threads share the allocator's lock. A reply that finds no memory has a buffer of 16 KiB.
