# 5407: the testbed excused a cut at any invalid block

**Found by** the model tester of the fixes to the store.

**Symptom.** By the code, a node that marked a valid block invalid passed the audit of each scenario that expects a stall.

**Cause.** The fix of 4004 took the cause from the node's own mark.

**Fix.** The height must be that of an `invalid_block` peer of the scenario, and no block of an honest branch may have a mark.

**Test.** `cut_needs_a_peer_with_an_invalid_block_at_that_height`.

**What remains.** With `node.binary`, the store is not read, so only the height is checked.
