# 3321: a committed payment stays in the log

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** It was sent again while the full node had lost its block.

**Cause.** An acknowledgment did not restart the search of the blocks.

**Fix.** It does, from the full node's highest committed block.

**Tests.** `acknowledgment_makes_the_scan_start_at_the_committed_blocks_of_the_full_node`.

**Cost.** None.
