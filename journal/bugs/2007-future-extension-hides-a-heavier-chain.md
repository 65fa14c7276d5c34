# 2007: a future-dated extension of a lighter fork hid the honest chain

**Found by** the second model tester of the chain records. Release 0.3.0 has the first case; the fixes of [547](547-stored-future-rival-stops-commits.md) and [376](376-lost-file-hides-a-deep-fork.md) opened two others.

**Symptom.** A liar extended its lighter fork with future-dated headers up to the honest chain's work. A node whose clock was 45 minutes slow committed the fork beside an honest peer. So did one with a
correct clock after a rewind, if 0.3.0 had recorded its deep fork or `chains.N` was lost.

**Cause.** Only the heaviest future tip could limit commits, and an extension of the best chain limits none. Any future tip with enough work also ended a stored rival's record, and on a signer stood for a source's lost chain.

**Fix of the stored cases.** A future tip ends a record only if it descends from that record's tip, and stands for a source's chain only if it is that tip.

**Cost.** A future-dated rival that 0.3.0 stored has no tip, so it stops commits after the upgrade until the honest chain has its work, or until a checkpoint.

**Fix for the slow clock.** The lowest fork among all future tips limits commits. The tree keeps that rival beside the heaviest one when its peer leaves, and both are stored.

**Wrong guess.** That rule was first given up, because it failed the audit's `future_header`, in which a "lighter" future fork must stall nothing. That fork is one header shorter than the
honest chain, but a retarget gives it a work of 96,649 against 96,001. The case passed only through this bug. It now cuts the fork by work, and `hidden_future_rival` expects the stall for the former chains.

**Cost.** With a correct clock, a heavier future fork stalls the node ([510](510-header-of-a-fast-clock.md)) even if another liar's future extension of the honest chain outweighs it.

**Limit.** Once every honest peer has left, a liar with both a deeper and a heavier future chain can displace the honest one. A node without an honest peer depends on its clock ([217](217-slow-clock-and-eclipse.md)).

**Tests.** `future_extension_of_a_lighter_fork_ends_no_record`, `future_extension_of_a_lighter_fork_hides_no_future_rival` and
`future_work_counts_against_a_lighter_rival_even_if_discarded_or_its_peer_has_left`, whose last step had required the bug. The signer's case was found by reading, and has no test of its own.
