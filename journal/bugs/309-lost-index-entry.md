# 309: a committed block with a lost index entry got 404

**Found by** the model testers of the store and of the operator's tools, with one flipped bit in `index`.

**Cause.** Every missing body became `NotFound`, even one whose repair the same call had just started.

**Fix.** The reader tells its caller whether it has requested a repair. If so, the error is `Corrupt`, which the API answers with
503.

**Cost.** None.

**Tests.** `committed_block_without_an_index_entry_is_reported_as_corrupt`.
