# 2007: a future-dated extension of a lighter fork hid the honest chain (partly fixed)

**Found by** the second model tester of the chain records. Release 0.3.0 has the first case; the fixes of [547](547-stored-future-rival-stops-commits.md) and [376](376-lost-file-hides-a-deep-fork.md) opened two others.

**Symptom.** A liar extended its lighter fork with future-dated headers up to the honest chain's work. A node whose clock was 45 minutes slow committed the fork beside an honest peer. So did one with a
correct clock after a rewind, if 0.3.0 had recorded its deep fork or `chains.N` was lost.

**Cause.** Only the heaviest future tip could limit commits, and an extension of the best chain limits none. Any future tip with enough work also ended a stored rival's record, and on a signer stood for a source's lost chain.

**Fix of the stored cases.** A future tip ends a record only if it descends from that record's tip, and stands for a source's chain only if it is that tip.

**Cost.** A future-dated rival that 0.3.0 stored has no tip, so it stops commits after the upgrade until the honest chain has its work, or until a checkpoint.

**Failed attempt for the slow clock, which stays open.** The lowest fork among all future tips limited commits. That passed the tester's script, but failed the audit's `future_header`: with a correct
clock, a future-dated fork that is lighter than the best chain with its own future headers stalled the node. Without a trusted clock the two cases look the same. The liar needs the honest chain's total work.

**Tests.** `future_extension_of_a_lighter_fork_ends_no_record`, and the expected failure `future_extension_of_a_lighter_fork_hides_no_future_rival`. The signer's case was found by reading, and has no test of its own.
