# 406: failing syncs closed the reads and released the lock

**Found by** the model tester of the store. While syncs returned `EIO`, 100 of 100 reads got 503, and `rewind` succeeded on the
running node.

**Cause.** The node dropped its store before it opened the next, and that open failed.

**Fix.** `Store::reopen` recovers under the lock that the failed store holds. The failed store serves reads until a reopen has
succeeded.

**Cost.** Six more descriptors during a reopen.

**Tests.** `failed_reopen_keeps_the_reads_and_the_lock`.
