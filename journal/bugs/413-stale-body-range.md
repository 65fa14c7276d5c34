# 413: a Bitcoin peer was never asked for blocks again

**Found by** the model testers of the Bitcoin family and of fleet histories. A node stalled with `body_unavailable` beside an honest
peer: a pruned one after about 280 reorged blocks on one connection, or an archive that had been backfilling at the handshake.

**Causes.** The codec estimated a pruned peer's tip by counting its announcements, so each reorg moved the estimate of its first
body up for good. And service bits are sent once, so a range from the handshake was believed for the life of the connection.

**Fix.** The codec reports only how many bodies a pruned peer keeps, and the coordinator counts them back from that peer's verified
header. While a needed block has no source, or commits have waited 10 s, a listed peer that has its header but did not offer its
body gets a new connection every 10 s. That covers repairs and backfills too.

**Not built.** Letting the server close connections when its services improve. It would not help against any other server.

**Cost.** A node that is stalled behind pruned Bitcoin peers reconnects to each every 10 s. Inbound peers are not renewed.

**Tests.** `pruned_peer_is_asked_for_its_last_286_blocks_whatever_it_has_announced`,
`archive_that_was_backfilling_at_the_handshake_is_asked_later`. The first also showed the opposite error: after one announcement
of many blocks, the old estimate was too low, and a full node disconnects for such a request.
