# 3417: packs without bodies were never merged

**Found by** the model tester of the operator's tools. With `retain_blocks = 0`, 25 exports left 25 packs.

**Cause.** The planner merged only packs with bodies.

**Fix.** It merges the last packs of the same kind as the new one; the 25 exports leave 3. A mirror without bodies whose tip has a snapshot is a backup, so it now refuses a gap like any other.

**Tests.** `packs_without_bodies_are_merged_and_void_no_snapshot`.
