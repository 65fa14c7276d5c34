# 633: A peer that has the headers fetches no long run of mined blocks

**Found by** the model tester of the fix for [627](627-few-bodies-and-many-mined-blocks.md), which missed it.

**Symptom.** A sidecar with few bodies restarted during the batches, and its peer stayed at 7 of 90 blocks. A peer with 10 blocks of its own fetched none of 30.

**Cause.** Only a reply with over 16 headers starts the batches, and a peer that has the headers gets a shorter one. A peer also ignores a batch with less work than its tip.

**Partial fix.** The first announcement has 16 headers instead of 8, so the second case works up to the full node's own limit of 16 blocks.

**Fix.** A full node's handshake has the height of its last connected block. If the announced tip is over 16 blocks above that, and the sidecar has those bodies, the codec requests the headers
on the peer's behalf, once for each connection, and announces the last of them in batches. Only input can yield a request, so it sends a ping, and the pong does.

**Failed attempt.** Repeating the peer's own request from an older entry of its locator. That worked only if the peer lacked a header: `litecoind` sent no usable request to a peer without a block service otherwise.
The base now comes from the sidecar's own locator.

**Cost.** One ping and one unrequested `headers` message on a connection that has no block service.

**Limit.** A peer whose own branch has 16 blocks or more fetches no heavier one from a peer without a block service. That is the full node's rule.

**Tests.** `peer_that_has_the_headers_fetches_many_mined_blocks`, the same `_after_a_restart`, and `peer_that_has_some_headers_fetches_many_mined_blocks`, all against `litecoind`.
