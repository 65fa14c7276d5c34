# 114: a sidecar could commit bodies that nobody had read

**Found by** the model that fixed 113, by reading. A unit test confirmed it; it was not shown on real processes.

**Cause.** Bodies that an earlier process staged were checked only below the executor's position, because an executor reads the
rest. A full node that has a block already acknowledges it without a request, so a lost or corrupt body was committed.

**Fix.** A sidecar reads and verifies each such body before it grants the block.

**Cost.** One more read of the bodies that were staged at the last stop.

**Tests.** `full_node_is_granted_no_staged_body_that_nobody_has_read`.
