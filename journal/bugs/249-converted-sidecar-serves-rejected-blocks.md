# 249: A converted sidecar serves blocks that its full node rejects

**Found by** the model tester of the clients and connectors. Release 0.3.0 has it too.

**Symptom.** A node committed invalid blocks with the built-in executor, and then became a sidecar. A second node synced those blocks from it, and committed them.

**Cause.** At a start, every committed block counted as connected by the full node.

**Fix.** Only the full node's reports count.

**Cost.** After a restart, Bitcoin clients get no blocks until the full node has answered.

**Test.** `other_client_gets_no_rejected_block_that_was_committed_without_a_full_node`.
