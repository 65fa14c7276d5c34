# 3206: a Bitcoin peer that had caught up silently was not asked before a commit

**Found by** the model tester of commits, on real processes.

**Symptom.** The honest full node reached its tip without an `inv`. A liar announced a lighter fork before the next poll, and the node committed it.

**Cause.** A resolved claim counted as current, although that protocol announces nothing during an initial sync.

**Fix.** Before a block is released, each such outbound source that lacks it is polled (`headers/session/polls.rs`). An answer covers the blocks that the node had when it asked, so polls of a lagging peer cannot add up to a whole hold.
An unanswered poll holds until a silence, once, and is charged across restarts.

**Cost.** While a listed Bitcoin peer is more than `confirmation_depth` blocks behind, a release may wait for its round trip, or about 6 s if it answers as late as it can.

**Tests.** `peer_that_announces_nothing_is_polled_before_a_release`, `unanswered_poll_holds_blocks_only_until_a_silence`.
