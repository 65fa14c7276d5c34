# 434: A half-open connection to the full node stops commits

**Found by** a model tester of the clients and connectors.

**Symptom.** After a restart at the tip, the peer connection went half-open before it had carried a block. RPC worked, and the
full node got no block in the 45 s watched.

**Cause.** Probes submitted bodies only once a connection had carried one, to spare a full node that is reindexing.

**Fix.** They also submit them to a full node that has left its initial sync, and so is not reindexing. That alone gave only 74
blocks in the 45 s, so probes now follow each other without a delay while the full node requests nothing.

**Test.** `synced_full_node_gets_blocks_although_its_connection_carries_none`.

## During the initial sync

Such a full node still waited for its own timeout, because feeding it would bypass its `minimumchainwork`.

**Fix.** While it connects no offered block, the sidecar has it `ping`. A connection that receives nothing for 5 s, while that ping or its handshake is
unanswered, is closed with `disconnectnode`. Silence alone is not enough: a full node that is flushing sends no request.

**Cost.** An `rpcwhitelist` needs both methods.

**Test.** `full_node_in_initial_sync_gets_blocks_although_its_connection_carries_none`. Its first version connected the full node to a peer without new blocks,
which answers pings and so is not half-open. It now uses a proxy that falls silent at each of four messages.

That first case still makes no commit, because the full node has no connection to the sidecar at all. Its `detail` blamed `minimumchainwork`, and now names `connect=`:
`full_node_in_initial_sync_with_only_another_peer_is_reported_and_syncs_once_it_connects`.
