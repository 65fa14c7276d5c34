# 9003: the echo of a node's own offer was a majority

**Found by** the model tester of the core, on real processes with `litecoind`.

**Symptom.** A node with `listen_address` served a liar's fork to its two honest full nodes, which got the network's blocks 14 s late. They then voted for it, and the node committed it after 10 s. An unlisted peer that dialed in could do the same.

**Cause.** Only a challenge stops the offer of blocks, and only a client's offer was checked for an echo.

**Fix.** A Bitcoin peer votes only up to the last block that it has had before the node offered that height on the Bitcoin protocol. It still confirms the others, so they are released after the wait.

| Option, judged on paper | Why not |
| --- | --- |
| Offer no block while one lacks a majority | A fleet that starts together would relay nothing for 24 s, and the first `confirmation_depth` blocks of a fork are offered anyway |
| Discount only the blocks that the same peer has fetched | One honest full node passes them to the next |

**Cost.** On a node that serves the Bitcoin protocol, a peer that is later than the node for `confirmation_depth` blocks in a row has no vote. That delays only blocks younger than 24 s, or any block for 8 s if voters have no slot.

**Limit.** The offered height is not stored. After a restart, it covers the earlier offers only once the node has offered its stored blocks again.

The offer also reached other nodes as votes: [9704](9704-offered-fork-is-a-vote-at-another-node.md).

**Test.** `majority::echo_of_an_offered_fork_is_no_vote`.

Since the fix of 9704, that test passes without this fix too, because the offer no longer exceeds the majority. No test covers the discount by itself.
