# 9704: the fork that one node offered was a majority at another

**Found by** the model tester of the fixes, on real processes with `litecoind`. The code before the fix of 9003 has it too.

**Symptom.** Two nodes list the same two honest full nodes, which get the network's blocks 14 s late. An unlisted peer dials the first node and relays a fork of 15 blocks. The first node offered it to both full nodes, and the second committed a forged block after 0.1 s.

**Cause.** The fix of 9003 discounts only the echo of a process's own offer. The node still offered blocks that it was holding for a majority.

**Fix.** An offer on the Bitcoin protocol ends `confirmation_depth` above the last block that has a majority, is released, or has been on the best chain for 24 s (`compute_max_voted_offer`). A full node that follows it then votes for no other block. Followers, a sidecar's own full node and its mined blocks are exempt.

Withholding every block that only an inbound peer has supplied was rejected on paper: the blocks of a miner that dials in would never reach the network (2112).

**Cost.** Without a majority, Bitcoin peers get a block only once the one `confirmation_depth` below it is 24 s old. That delays a burst by up to 24 s, and [a client's block](9991-gateway-withholds-a-mined-block.md) after a start.

**Limits,** from the code and not run. The offer is still a vote at a node with a smaller `confirmation_depth`. A sidecar's own full node passes the fork on if it has ordinary peers. A fork that is 24 s old is offered even while the search for voters without a slot goes on.

**Test.** `majority::offer_confirms_no_block_that_lacks_a_majority`.
