# 511: inbound forks exhausted the descriptors

**Found by** the model tester of header sync. At the minimum of 128 open files, four inbound peers that sent short forks and
reconnected caused `disk_error`.

**Cause.** Each spool kept a descriptor, and the branches of closed connections outlive them.

**Fix.** The store keeps at most eight spools open, and reopens any other when it is used. At most four deleted spools wait to be
closed by the background thread.

**Cost.** One `open` per use of a spool while more than eight are in use.

**Tests.** `descriptor_count_does_not_grow_with_the_spool_count`.
