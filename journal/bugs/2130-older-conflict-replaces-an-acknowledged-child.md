# 2130: an older conflict replaces an acknowledged child

**Found by** a model tester on real processes.

**Symptom.** The log has B, a fee bump of P, but the network mines P. The endpoint acknowledges C, which spends P. A reorg mines P again a little later.
P commits and C is valid, but C is never replayed.

**Cause.** During the reorg the sidecar replays B, which evicts P and C. The replay gives B a new time in the mempool, so it counted as the later spend, and P and C became tombstones.

**Fix.** The order of the log decides. If a payment or a descendant was acknowledged after the conflict was logged, both sides stay until a commit.
Making B a tombstone was rejected: it may be acknowledged too, and may still be mined.

**Not covered.** If a conflict that was logged after C replaces P, and P is mined anyway, C stays a tombstone until the client sends it again.

**Test.** `replay_of_an_older_conflict_does_not_replace_an_acknowledged_child`.
