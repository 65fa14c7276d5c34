# A restore missed its end after a restart or a reconnect

**Found by** the sidecar's restore test, in about 1 of 100 runs under load. The fix of [5602](5602-ledger-restore-ends-below-the-mirror.md) caused it, and no release has it.

**Symptom.** The node committed the mirror's last block and reported `header_unavailable` instead of `mirror_end`, so `--exit-at-tip` did not end.

**Cause.** A mirror's claim includes the tail pack. Its last block is in the commit limit, which follows as a separate event. A pass between the two took the end of the tail pack for the last block.
If the node already had those headers, it recorded that height, which only a reorg lowers. A first guess, that the full node counted as a peer, was wrong.

**Fix.** Until its limit arrives, a mirror names no last block and counts as unproven, so the restore does not end at an older mirror either.

**Tests.** `resumed_restore_ends_although_a_pass_precedes_the_first_limit_of_its_mirror` has the same stall without the fix. The sidecar's test, which had been reduced to the committed height, waits for `mirror_end` again.

**Cost.** None.
