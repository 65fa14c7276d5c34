# 234: a checkpoint at a corrupt header was never compared

**Found by** the second model tester of the store. A node on a fork started with a checkpoint against it, repaired that header
from the liar, and committed 500 more blocks.

**Cause.** Applying an anchor skipped a committed header that was corrupt, and nothing compared it after the repair.

**Fix.** Such a checkpoint is remembered, and starts the repair. Nothing is executed or committed until it is compared, and a
conflict ends the node with the usual message.

**Cost.** Commits wait for that repair, unless the stored headers match a checkpoint above the committed height.

**Tests.** `checkpoint_at_a_corrupt_header_is_compared_after_the_repair`.
