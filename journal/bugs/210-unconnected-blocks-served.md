# 210: A sidecar serves blocks that its full node rejects

**Found by** the model tester of the Bitcoin connectors.

**Symptom.** The documented second node, whose only peer is the sidecar, committed five blocks with an excessive coinbase. After
a reorg, an honest `litecoind` got an invalid block from the sidecar, and disconnected it.

**Cause.** Every client of the listener counted as the full node. The limit for other peers was a height, which a reorg did not lower.

**Fix.** The listener repeats each client's handshake nonce in its user agent, and the sidecar finds its full node's connection
in `getpeerinfo`. Every other Bitcoin peer is announced and served only up to the highest connected block of the main log. Both
limits now have a hash, which is checked after each reply is built. That also ends the 50 ms after a reorg in which a follower's
full node could get staged headers.

**Not built.** Recognizing chainsync's own user agent: indexers and other full nodes would still get unconnected blocks. Matching
`addrbind`: it fails behind a proxy or NAT. A second listener: it would change existing configs.

**Cost.** A new connection of the full node waits for one poll. Other clients get no new block while the full node is down.

**Tests.** `other_client_gets_no_unconnected_block_above_or_beside_the_connected_tip`. `other_client_causes_neither_commits_nor_pruning`
had required the bug: its client synced 1,500 blocks that the full node lacked. It now requires that client to wait for them.

**It came back** when a sidecar's listener offered the native protocol, because InvalidBlocks confirmed the rejected block. A node now names only blocks that were within its [announced limit](../peer-commit-limits.md).
The test is `node_names_only_an_invalid_block_that_it_has_confirmed`.
