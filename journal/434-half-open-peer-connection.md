# 434: A half-open connection to the full node stops commits

**Found by** a model tester of the clients and connectors.

**Symptom.** After a restart at the tip, the peer connection went half-open before it had carried a block. RPC worked, and the
full node got no block in the 45 s watched.

**Cause.** Probes submitted bodies only once a connection had carried one, to spare a full node that is reindexing.

**Fix.** They also submit them to a full node that has left its initial sync, and so is not reindexing. That alone gave only 74
blocks in the 45 s, so probes now follow each other without a delay while the full node requests nothing.

**Still open.** A full node in its initial sync still waits for its own timeout of the connection. Feeding it would bypass its `minimumchainwork`.

**Test.** `synced_full_node_gets_blocks_although_its_connection_carries_none`.
`full_node_in_initial_sync_gets_blocks_although_its_connection_carries_none` is expected to fail.
