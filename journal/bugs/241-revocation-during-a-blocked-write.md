# 241: a paused engine got blocks that the node had revoked

**Found by** the model tester of the clients.

**Symptom.** The engine was paused in mid-frame. 14 s after the node had verified a heavier chain, it sent the rest of a block of the
fork. The engine persisted it, and the node stayed in `deep_fork`.

**Cause.** A blocked write waited without a timeout, so the executor thread never saw the revocation.

**Fix.** The write checks for a revocation every 20 ms, and then closes the connection. A frame that is whole in the socket buffer
cannot be taken back, so `engine.py` checks for a closed connection before each block, and the protocol advises that.

**Tests.** `revocation_closes_the_connection_of_an_engine_that_does_not_read` and
`engine_executes_no_buffered_block_after_the_node_has_closed`.
