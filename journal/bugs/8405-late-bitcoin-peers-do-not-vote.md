# 8405: Bitcoin peers that stay behind the node's tip do not vote

**Found by** the model tester of the core's fixes, on real processes. Release 0.5.0 does not have it.

**Symptom.** A node lists a chainsync server, and two peers on the Litecoin protocol that get each block 2 s later. A block comes every second. Their `verified_height` stayed at 403 while the server's reached 437, so each commit waited for about 24 s. Late peers on the native protocol gave gaps of 1 s. It was not run against `litecoind`.

**Cause.** An announcement of the Bitcoin protocol has a hash and only the height of the handshake. `follow_tree` in `headers/session/mod.rs` compares that hash only with tips. Once the peer's pin is above the handshake's height, `request_from` in `headers/locator.rs` asks from the node's tip or its parent. A peer below that sends an empty reply, which resolves its claim and leaves its pin, so it votes for nothing new. With true heights in the claims, the test's peers vote.

**Fix.** A new announcement is also compared with the 64 headers of the main log above the peer's pin. That is the same evidence as an announced tip, and needs no request. An older announcement is not searched again, because the peer may have left that chain without another one.

**Test.** `majority::bitcoin_peers_that_announce_blocks_below_the_tip_vote_for_them`.
