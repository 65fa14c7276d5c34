# 8703: each rejected branch makes the honest blocks age again from zero

**Open. Found by** the model tester of the fixes, on real processes. The fix of [8204](8204-invalid-block-lifts-the-least-age.md) caused it, and release 0.5.0 does not have it.

**Symptom.** A synced node lists one honest peer and a liar that ignores 14 new blocks, so they lack a majority. The liar mines a branch that is 2 blocks longer, and whose first block is invalid. Before the fix of 8204, each gap with a branch took 24 s.

| Case | Commit gap |
| --- | --- |
| No branch | 24.0 s |
| With the ledger, the branch after 16 s | 34.7 s |
| Without the ledger, the branch at once | 42.3 s |
| Two liars, 16 s apart | 50.7 s, and `stalled` |

**Cause.** `CommitLimit::handle_reorg` truncates `ages` when the branch takes the main log, so the honest blocks return with an age of 0. A rejection no longer lifts the least age of 18 s, and each liar can repeat that.

**Plan.** No fix was tried. Restore the ages of the blocks that return after a rejection. That keeps 8204 fixed, and bounds the second and fourth row. In the third, the honest blocks were hardly ever on the best chain, so it needs the age of a lighter chain. That needs a review for safety, because a liar's fork could then age unseen.

**Tests,** expected to fail, in `majority`: `honest_blocks_keep_their_age_across_a_rejected_branch` and `honest_blocks_age_while_an_invalid_branch_is_the_best_chain`.
