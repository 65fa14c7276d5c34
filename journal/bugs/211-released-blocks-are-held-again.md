# 211: an honest proof holds nothing once the limit is released

**Found by** the model tester of header sync, on real processes. An honest peer connected 65 s before a fork was committed, and its headers
were throttled as waste. After a restart, a fork within the stored limit was committed in under a second, during an honest proof.

**Cause.** The hold only ever rose, and started at the stored limit. A challenger whose fork was below it was dropped.

**Fix.** A challenger counts down to the irreversible height, and contests released blocks (`headers/contest.rs`). The stored limit now
only spares the wait for a low work rate. An address's time accumulates across commits and across claims that it resolves by naming the
best tip; otherwise a liar could allow one second of execution in each gap. A forger that withholds a body past the deadline does not
use up the deadline of the next challenger. New headers of a dense fork are no waste while they gain on the best chain.

**Attempt.** At first each commit renewed the deadline of contests. The commits below a held block then moved it by 6 s, and the pinned
seed 2007050 of the `forks` profile exceeded 30 s.

**Cost.** A liar can stop commits once for 20 s in mid-sync. After a restart, commits wait for the first dials again. `commit_limit` can fall.

**Tests.** `new_challenger_holds_released_blocks_again`, `stored_commit_limit_is_held_again_after_a_restart`,
`proof_that_is_too_slow_for_the_hold_is_not_throttled`, `withheld_body_does_not_use_up_the_deadline_of_a_later_challenger`.
`liar_that_renews_its_claim_holds_released_blocks_only_once` bounds the cost.
