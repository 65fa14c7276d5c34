# 378: a repeated rewind of a sidecar named a valid block

**Found by** a model tester of the operator's tools, on real processes. It is a gap of the fix of [331](331-rewind-names-a-valid-block.md).

**Symptom.** For a fork at 250, the second `rewind --height 200` named block 201 for `invalidateblock`, with no condition.

**Cause.** The first rewind records the removed chain at its own height, and the second took that for an observed fork.

**Fix.** The advice has its condition whenever the height is that of a chain record, and not below the released blocks.

**Cost.** A repeated rewind to an observed fork prints the condition too.

**Test.** `repeated_rewind_does_not_take_the_earlier_height_for_the_fork`.
