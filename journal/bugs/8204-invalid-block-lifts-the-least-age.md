# 8204: an invalid block cut the wait for a majority to 4 s

**Found by** the model tester of the fixes, on real processes.

**Symptom.** A liar ended its fork with an invalid block. A node with the ledger committed the valid part 6.6 s into an outage of the honest peers.

**Cause.** The fix of [7001](7001-open-claim-shortens-the-majority-wait.md) read the time of the last `synced`, which a rejection clears.

**Fix.** The least age applies for the rest of the process, once the node has been synced.

**Cost.** If the honest chain has no majority, it waits up to 18 s after the rejection of a heavier branch, so that gap can exceed 30 s.

**Test.** `majority::rejection_does_not_shorten_the_wait_of_a_synced_node`.
