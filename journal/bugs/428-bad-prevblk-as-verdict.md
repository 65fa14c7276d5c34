# 428: `bad-prevblk` after a rollback marks a valid block invalid

**Found by** a model tester of the clients and connectors.

**Symptom.** After two short reorgs with a slow full node, a follower stalled with `invalid_block`, also after a restart.

**Cause.** The quorum returned to a rolled-back branch in the middle of a sweep of probes. The next probe was a child of the
sidecar's own mark, and `bad-prevblk` counted as a verdict on that child.

**Fix.** A reply about the parent, marked or unknown, only ends the sweep. The next one starts at the lowest unconnected block.

**Cost.** None known.

**Test.** `state_of_the_parent_is_no_verdict_on_a_block`.
