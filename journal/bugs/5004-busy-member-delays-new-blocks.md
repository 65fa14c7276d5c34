# 5004: a member that answered `Busy` kept a node at the tip from its idle source

**Found by** the model tester of the core.

**Symptom.** A member claimed each new block, named other importers, and refused each request. With a block a second, the follower was unready in 22 to 36 of 45 samples.

**Cause.** `Busy` counts as no failure, so `TipRelay` never distrusted the member, and asks no source while a trusted member holds the piece. Each block waited for the head run's deadline.

**Test.** `member_that_stays_busy_does_not_delay_new_blocks` is expected to fail.
