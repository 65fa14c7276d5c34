# 331: on a sidecar, `rewind` advised invalidating a valid block

**Found by** a model tester of the operator's tools, with a real litecoind.

**Symptom.** The operator rewound to 650 for a fork at 700, and called `invalidateblock` on the printed block. The node then stalled with `invalid_block`.

**Cause.** The step named the block above the rewound height, not the first wrong block.

**Fix.** It names the block above the recorded fork. Without such a record, it says to invalidate the first wrong block, and when that is the one above the rewound height.

**Test.** `rewind_below_the_fork_names_the_first_wrong_block_of_the_full_node` in the daemon's tests.
