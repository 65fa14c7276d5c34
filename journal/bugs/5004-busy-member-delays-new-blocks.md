# 5004: a member that answered `Busy` kept a node at the tip from its idle source

**Found by** the model tester of the core.

**Symptom.** A member claimed each new block, named other importers, and refused each request. With a block a second, the follower was unready in 22 to 36 of 45 samples.

**Cause.** `Busy` counts as no failure, so `TipRelay` never distrusted the member, and asks no source while a trusted member holds the piece. Each block waited for the head run's deadline.

**Fix.** A peer that has refused every request for `REFUSAL_TOLERANCE`, 2 s, is distrusted like one with one failure. Only a delivery clears that record, so one more refusal renews the distrust.

**Cost.** An honest member that is busy for 2 s is the last choice for new blocks for 30 s.

**What remains.** A member that delivers once after each 2 s of refusals can delay blocks by about that long.

**Test.** `member_that_stays_busy_does_not_delay_new_blocks`.
