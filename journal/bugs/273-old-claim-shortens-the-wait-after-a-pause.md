# 273: an old claim shortened the wait after a pause

**Found by** the model tester of the fix for [262](262-pause-leaves-only-the-liar.md).

**Symptom.** A liar had an unanswered claim for 25 s before the node was paused. The honest connection was half-open at the resume, and lost packets for 2.4 s.
The liar's fork was committed 4.0 to 4.7 s after the resume.

**Cause.** The deadline counts from the supplier's claim, so only the least hold of 4 s was left. The round of dials starts after 5 s.

**Fix.** After a suspension, there is no deadline before the end of that round. The first fix left out a gap in which a block was held already.
The tester then had a second liar hold one honest block for 20 s before the pause, and the deadline released the fork with it.

**Considered and not built.** A whole new deadline. Each pause would then give liars another 24 s ([521](521-second-deadline.md)).

**Cost.** The first commit after such a pause can wait 9 s, however long the gap already was. While a liar challenges it, a node that runs less than 9 s between pauses of 10 s commits nothing.

**Tests.** `old_claim_does_not_shorten_the_wait_after_a_suspension`, `block_that_is_held_at_a_suspension_does_not_shorten_the_wait_after_it`.
