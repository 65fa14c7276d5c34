# 364: a change of the keys made an orphaned branch a `deep_fork`

**Found by** the model tester of the fixes for signers, on real processes. Release 0.3.0 has it too.

**Symptom.** In the case of [bug 359](359-orphaned-branch-is-a-deep-fork.md), replacing two keys made the stale signer advise a rewind until the new quorum had signed.

**Cause.** Without a signed block, fork choice compared the orphaned branch with the bare committed block.

**Fix.** On a signer, the committed block counts with its confirmations too, for either kind of deep fork. The cost is that of bug 359.

**Test.** `source_on_an_orphaned_branch_is_no_deep_fork_after_a_change_of_the_keys`, for a reload and a restart.
