# 7401: the wait for a majority after a contest and a rejection exceeds the gap (open)

**Found by** a sweep of fresh seeds: 74000228 of `full-link`, one of 300. Release 0.5.0 has no majority, and passes it.

**Symptom.** Liars contest a heavier, invalid branch for 26 s. After its rejection, 22 of 46 peers confirm the honest chain, which waits until 30.2 s into the gap.

**Cause.** A rejection gives the next best chain 4 s. After a contest, those end 29 s into the gap only for challengers, and not for the majority.

**Attempt, undone.** Ending both at 29 s passes the seed. But it cuts to as little as 1 s the time in which an absent honest peer can stop a minority's fork, and the stall needs mining power, like [513](513-forks-with-work-delay-commits.md). Safety wins.

**Test.** `wait_for_a_majority_after_a_contest_and_a_rejection_ends_within_the_gap` is expected to fail.
