# A corrupt body above the last block failed a complete restore

**Found by** the tests under load: `damaged_tail_pack_stops_no_executor_that_cannot_revert_and_the_next_export_replaces_it` failed in 9 of 20 runs with random pauses of its processes. It is a regression of [5602](5602-ledger-restore-ends-below-the-mirror.md).

**Symptom.** The restore committed the mirror's last block, and exited with 1 after 30 s.

**Cause.** The corrupt body of the tail pack closed the mirror's connection. If that preceded the last commit, no connected mirror was left to name the end.

**Fix.** The highest last block that a mirror has proven outlasts its connection. Once it is committed, the restore ends, unless a failure is already reported.

**Test.** That test, which now also restores at a limited rate of execution.

**Cost.** A node that follows a mirror may show `mirror_end` for the first 30 s of its outage.
