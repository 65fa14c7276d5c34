# 3515: slow readers made `status` fail for a healthy fleet

**Found by** the model tester of the clients.

**Symptom.** Beside 220 slow readers of 7 MB blocks, header reads took seconds, and `/metrics` lost its samples.

**Cause.** Reads of bodies waited for memory on all 16 read threads. Requests for headers also shared their slots.

**Fix.** Reads that can wait for memory take one of 12 permits before they take a thread. A request for a header takes no slot. An asynchronous wait for the quota would need a timer, which a `BlockStream` on any runtime lacks.

**Tests.** `header_does_not_wait_for_reads_that_lack_memory`.
