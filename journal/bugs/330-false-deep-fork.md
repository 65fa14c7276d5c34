# 330: lost headers made a lighter fork a `deep_fork`

**Found by** the model tester of the operator's tools. With the last fifth of `headers` cut off and only a liar reachable, the
node advised a rewind of 200 honest commits.

**Cause.** If the record of the committed block is corrupt, the tip's work counts as zero until its repair. Every fork outweighed
that.

**Fix.** No new deep fork is recorded while the tip's work is unknown. A known one is kept.

**Cost.** A heavier fork is reported only after the repair. Nothing is committed before then.

**Tests.** `no_fork_is_observed_against_a_tip_of_unknown_work`.
It fails when the check for zero work is removed.
