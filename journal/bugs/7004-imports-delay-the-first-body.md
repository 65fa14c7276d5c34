# 7004: whole segments took a slow source from the next commit

**Found by** the model tester of the core, before any release.

**Symptom.** With one other member, a node whose source needed 17 s for the next checkpoint committed after up to 35 s. Alone it took 21 s.

**Cause.** An import takes that source 8.5 s, may be of no use to the next commit, and cannot be cancelled. The relay also resumed when the main log grew, so the first bodies waited behind another.

**Fix.** [A stuck relay](../header-relay.md#when-the-relay-yields) stays so until a commit, and replaces the connections whose segments delay that. The finder's five fleets take 21 to 24 s.

**Test.** `imports_leave_a_slow_source_to_the_next_commit`, which took up to 37 s without the fix.
