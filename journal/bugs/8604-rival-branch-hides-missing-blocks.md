# 8604: a short rival branch keeps a full node from fetching a long run

**Found by** the model tester of the store's fixes, with `litecoind`. A full node had the headers of a long run of mined blocks, and a rival branch of 2 or 3 blocks. It fetched nothing from a sidecar with few bodies. With a rival of one block it did.

**Cause.** The fix of 633 counts the missing blocks from the height in the handshake, which includes the rival branch. The first batch of 16 headers then exceeds the full node's limit, and is sent once for each connection.

**Fix.** That first batch has 8 headers. The reply to a peer's own request starts at the fork, so its first batch keeps 16.

**Limit.** By the full node's rule, this covers rival branches of up to 8 blocks; branches of 2 and 3 were run. The request waits until the run is 17 blocks above the height in the handshake.

**Test.** `peer_with_the_headers_and_a_short_rival_branch_fetches_many_mined_blocks`.
