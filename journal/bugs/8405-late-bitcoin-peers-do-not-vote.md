# 8405: Bitcoin peers that stay behind the node's tip do not vote

**Open. Found by** the model tester of the core's fixes, on real processes. Release 0.5.0 does not have it.

**Symptom.** A node lists a chainsync server, and two peers on the Litecoin protocol that get each block 2 s later. A block comes every second. Their `verified_height` stayed at 403 while the server's reached 437, so each commit waited for about 24 s. Late peers on the native protocol gave gaps of 1 s. It was not run against `litecoind`.

**Cause.** An announcement of the Bitcoin protocol has a hash and only the height of the handshake. `follow_tree` in `headers/session/mod.rs` compares that hash only with tips. Once the peer's pin is above the handshake's height, `request_from` in `headers/locator.rs` asks from the node's tip or its parent. A peer below that sends an empty reply, which resolves its claim and leaves its pin, so it votes for nothing new. With true heights in the claims, the test's peers vote.

**Plan.** No fix was tried, because it adds votes and so needs a review for safety. After an empty reply, while the announced hash is not the pin, ask once from the pin. The reply then proves the peer's tip.

**Test,** expected to fail: `bitcoin_peers_that_announce_blocks_below_the_tip_vote_for_them`.
