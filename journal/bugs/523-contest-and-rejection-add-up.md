# 523: a short contest and the hold after a rejection added up to 31 s

**Found by** the project's own audit: `native_invalid_fork` and `native_invalid_forks` of `run_live.py` had gaps of 30.5 to 30.9 s, in 6 of 6 runs.

**Wrong guess.** The first failure was put down to the load of the machine.

**Cause.** A liar that starts to drip a fork 23 s into the gap has one conflicting header verified before the deadline, since replies are linked in
parts ([216](216-late-honest-peer.md)). That earns it 3 s. The heavier fork then failed execution at 26.7 s, and the next best chain got its own 4 s.

**Fix.** Those 4 s now end 29 s into the gap, or 4 s after the old deadline if that is later. Lighter chains are fetched throughout a hold,
so an honest proof has as much time in all as without the contest. With less than 1 s left, the whole 4 s apply, because safety wins.

**Cost.** An honest peer that the node has to dial again after such a rejection has 1 to 4 s, not 4 s.

**Tests.** `least_hold_after_a_contest_and_a_rejection_ends_within_the_gap`, and the two cases of the audit.
