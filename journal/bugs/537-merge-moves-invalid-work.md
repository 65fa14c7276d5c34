# 537: a merge moved the work of an invalid branch below its invalid block

**Found by** the model tester of the fixes for bodies, on real processes.

**Symptom.** A source showed 36 short forks, and then two heavy branches with one invalid block in common. After its rejection the signers stalled beside an honest source.

**Cause.** My fix of [bug 256](256-invalid-chain-erases-a-source-tip.md) merged the tips with the highest forks. The lighter heavy branch joined a short fork below the invalid block, so the rejection did not end its work.

**Fix.** Of the neighbors by fork, the pair that moves the least work to a lower fork is merged, and on a tie the lightest.

**Considered and not built.** Merging the lightest tips. Many siblings on an invalid chain would then put its work at the fork of the honest tip.

**Limits.** Any bound loses something. A source can still choose 33 branches so that some invalid work outlives a rejection, at most the least difference between two neighbors at each merge. Removing the source or a checkpoint ends the stall.

**Test.** `merge_moves_no_work_of_an_invalid_chain_below_its_invalid_block`.
