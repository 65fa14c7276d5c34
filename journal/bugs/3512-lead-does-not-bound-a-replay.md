# 3512: the protocol's page promised at most 64 blocks before the first ACK

**Found by** the model tester of the clients.

**Symptom.** An engine that had lost its state got 2,900 blocks, within its credit.

**Cause.** The lead bounds the blocks that are released for the first time, because a heavier chain can withdraw those. The page stated it for all blocks.

**Fix.** Only the page changed. A replay of committed blocks cannot be withdrawn, and the credit bounds its memory.

**Tests.** None: the behavior is the same.
