# 501: After an invalid branch, the full node gets no more blocks

**Found by** the model tester of the Bitcoin connectors.

**Symptom.** A signer, a follower or a wiped sidecar marked an invalid block and stored the honest chain, but its full node
requested nothing for the 90 s watched. A plain sidecar went on at 1.7 blocks a second, by its probes alone.

**Cause.** A full node downloads only toward the heaviest header that a connection has carried. The sidecar replaced the connection
after its own `invalidateblock` and `reconsiderblock`, but not when it dropped a heavier branch for any other reason.

**Fix.** The listener records the heaviest header that each connection of the full node could get. It closes the connection once
the main log has less work, or once that header has been off the main log for 3 s and no heavier one is offered. This depends on
no cause, so it also covers a reloaded checkpoint, and a heavier chain of which only a part is downloaded.

**Not built.** Closing at every reorg: a full node with `addnode` dials again only after a minute.

**Cost.** One reconnect for each dropped branch.

**Test.** `full_node_downloads_the_valid_chain_after_a_heavier_invalid_one`.
