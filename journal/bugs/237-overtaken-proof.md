# 237: a fork overtakes the honest proof after the deadline

**Found by** the model that strengthened the simulator's tests, in seeds 65 and 209 of the first 900 of the `full-link` profile. A lighter fork was
committed while the honest peer was sending. A similar race on real processes committed the fork after 29.8 s, and with the fix the honest chain after 33.6 s (one run each).

**Cause.** Beyond the deadline, only a conflict that was verified before it holds blocks. An unfinished honest proof that takes the lead has no conflict.
When a fork then overtook it, its conflict counted as new, and so as too late.

**Fix.** A conflict that arises because the best chain has left a challenger's verified headers dates from the start of that challenge
(`headers/challengers.rs`). A peer that connects after the deadline still gains nothing.

**Wrong guess.** Seed 65 has a small spool quota, and the honest pin was reset just before the commit. The directed test shows that neither is needed.

**Cost.** A liar that is overtaken after the deadline gets the same time, which adds to [513](513-forks-with-work-delay-commits.md).

**Tests.** `proof_that_a_fork_overtakes_after_the_deadline_keeps_its_hold`, `lead_changes_on_a_full_link_let_no_fork_win`.

The other five failures of those 900 seeds (73, 118, 212, 865, 894) were bug [216](216-late-honest-peer.md).
