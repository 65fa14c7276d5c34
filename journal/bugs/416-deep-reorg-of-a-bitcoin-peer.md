# 416: a deep reorg of a connected Bitcoin peer is never fetched

**Found by** the model tester of header sync, with a mock and with `litecoind`. Every request got the same 2,000 known headers, and the node
stalled or stayed `synced` on the abandoned chain.

**Cause.** A locator is sparse far below the pin, so a whole reply could end below the fork. The pin never moved down, so the next locator was the same.

**Fix.** A full reply that starts below the pin's own locator entry shows that the peer has left the pin, which moves to the reply's last header.

**Attempt.** Doing that for short replies too lowered the efficiency of `waste/repeat_headers_bitcoin.toml` to 0.954, below its limit of 0.965.

**Test.** `deep_reorg_of_a_connected_peer_without_skeletons_is_fetched`.
