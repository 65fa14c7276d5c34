# A failed poll released a reorg while the full node restarted

**Found by** the developer of the hold, under load. With 20 copies on two cores, `reorg_waits_until_the_full_node_has_loaded_its_mempool` failed in 11 of 62 runs.

**Symptom.** A restarted full node got the other branch before it had loaded `mempool.dat`. The reorg could then evict a payment that had bypassed the endpoint and was not logged yet.

**Cause.** Any lasting failure of a poll counted as the listing that a reorg waits for. That included a refused connection, a missing cookie and the full node's warm-up. If the executor also saw the outage, it requested another listing, so only a quick restart showed it.

**Fix.** Only a failure that the status reports for the log counts, such as a forbidden call or a full disk.

**Cost.** While only the polls fail, a reorg waits for its whole limit of 10 s, and a rollback for 5 s.

**Test.** `failed_poll_releases_a_reorg_only_at_its_timeout`. The test above failed in none of 64 such runs with the fix.
