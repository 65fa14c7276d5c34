# 338: a stall about the executor outlived its cause

**Found by** a simulator sweep (`outages`, seed 52000618), after the fix of [105](105-commits-without-bodies.md). No release had it.

**Symptom.** A wiped node went on advising a checkpoint after the operator had added it and the executor had attached.

**Cause.** A stall keeps its reason until the next commit, or until another reason replaces it. An attach used to commit at once. Now that commit
waits for the backfill, which had no reason of its own there, so without an archive the old one stayed for good.

**Fix.** While commits wait for the backfill, an existing stall with no other cause becomes `backfill_unavailable`.

**Cost.** None.

**Test.** `executor_stall_ends_with_its_attach_although_the_commits_wait_for_the_backfill`.
