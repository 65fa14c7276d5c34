# 323: A signer is ready while its full node is on a block that it mined

**Found by** a model tester of the clients and connectors.

**Symptom.** A signer's full node mined a block. The signer neither passed it on nor rolled it back, and stayed ready.

**Cause.** A full node above the offered tip counted as a fork only under a quorum tip. Other sidecars take such blocks from
their full node, but a signer takes blocks only from its sources.

**Fix.** A synced signer reports `forked`, with the remedy, unless the full node has ordinary peers and so relays the block itself.

**Not built.** Passing the block on: an inbound connection would then steer a signer.

**Cost.** The signer is unready until a source has the block or a heavier one.

**Test.** `signer_reports_a_block_that_only_its_full_node_has`.
