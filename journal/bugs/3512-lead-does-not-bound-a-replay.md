# 3512: an engine got far more than 64 blocks before its first ACK

**Found by** the model tester of the clients.

**Symptom.** An engine that had lost its state got 2,900 blocks, within its credit.

**Cause.** The lead bounds the blocks that are released for the first time, because a heavier chain can withdraw those. The page stated it for all blocks.

**Fix.** The window of each connection admits 64 blocks until the first `ACK`, which costs a replay one round trip. The page now says that the one or two seconds apply to new blocks.

**Tests.** `at_most_64_blocks_precede_the_first_ack`.
