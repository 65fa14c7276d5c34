# 702: corrupt records at and below a checkpoint prevented a start

**Found by** the simulator, in seed 8420504 of `mixed`.

**Cause.** The main log was cut at the parent of the corrupt checkpoint, whose record was corrupt too.

**Fix.** It is cut at the highest intact record below, but not below the committed block. The case in which every record down to that block is corrupt was not tested.

**Test.** `node_starts_with_corrupt_records_at_and_below_a_checkpoint`.
