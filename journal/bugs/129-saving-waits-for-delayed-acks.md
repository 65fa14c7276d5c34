# 129: Saving many payments runs out of time

**Found by** the model tester of the sidecar's fixes. The fix of bug [475](475-saving-the-mempool-exceeds-the-memory-limit.md) caused it, and it was in no release.

**Symptom.** A rollback lost about 5,400 of 15,000 waiting payments. With 3,000, a valid reorg took 1.7 s.

**Cause.** `litecoind` does not set `TCP_NODELAY`, so the end of a reply of a few tens of kilobytes waits for the client's delayed acknowledgement. A listing of 500 ids took 43 ms on a connection that stayed open, and 1 ms with `Connection: close`.

**Fix.** Batches, `getrawmempool` and `getblock` close their connections.

**Cost.** A new loopback connection for each of those calls: two a second while the mempool is not empty.

**Test.** `calls_that_save_the_mempool_close_their_connections`.
