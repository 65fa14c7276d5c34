# 255: stale uncommitted headers were committed

**Found by** the model fixer of the store, from a lead of the model tester of bug [107](107-stale-header-records.md)'s fix.

**Symptom.** A node had replaced a fork at height 1,000, and had committed 808. Then `headers` and `hashes` got a few pages from before
that reorg back. The node committed 24 blocks of the fork, although a checkpoint at 1,150 excluded it.

**Cause.** Only committed headers had to be linked to a known hash. Above them, a record passed if its key and its neighbors in the same
read agreed. The window reads 1,024 headers at a time, so a stale range that crossed such a boundary was partly downloaded, and the
checkpoint or the work above the break then released it.

**Fix.** A commit record releases or commits blocks only if the stored links lead down to them from the next checkpoint, or from the tip.
The walk shares the proven hashes of bug 107, and takes 32,768 headers in a pass. A broken link marks both records as corrupt, since
either side may be the stale one.

A repair can replace a stale header that the window has read already. The first version then requested the old hash for good, which
the test's single stale record showed. The window now drops such slots, and the executor compares each cached run with the header log.

**Alternative.** Checking each new block against its parent is cheaper, but the first block of a fork passes that.

**Cost.** Each header is read once more before its release. Without a checkpoint above it, the first commit after a start waits for one
read of all uncommitted headers, and for the repair of any corrupt one among them. With 1,000,000 of them and a cold cache, three starts had
committed 100 blocks after 1.1 to 1.8 s, against 0.3 to 1.3 s. With 200 corrupt ones and a peer on loopback it took 4.0 s; each costs a round trip, which bug 468 bounds.

**Tests.** `stale_uncommitted_headers_are_not_committed`, `links_of_a_long_log_are_checked_in_steps_and_again_after_a_reorg`.
