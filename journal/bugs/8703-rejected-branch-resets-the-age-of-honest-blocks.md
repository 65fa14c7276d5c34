# 8703: each rejected branch makes the honest blocks age again from zero

**Partly open. Found by** the model tester of the fixes, on real processes. The fix of [8204](8204-invalid-block-lifts-the-least-age.md) caused it, and release 0.5.0 does not have it.

**Symptom.** A synced node lists one honest peer and a liar that ignores 14 new blocks, so they lack a majority. The liar mines a branch that is 2 blocks longer, and whose first block is invalid. Before the fix of 8204, each gap with a branch took 24 s.

| Case | Commit gap |
| --- | --- |
| No branch | 24.0 s |
| With the ledger, the branch after 16 s | 34.7 s |
| Without the ledger, the branch at once | 42.3 s |
| Two liars, 16 s apart | 50.7 s, and `stalled` |

**Cause.** `CommitLimit::handle_reorg` truncates `ages` when the branch takes the main log, so the honest blocks return with an age of 0. A rejection no longer lifts the least age of 18 s, and each liar can repeat that.

**Fix of the second and fourth row.** The blocks resume their ages if a rejection makes the same tip the best one again within 3 s. The time in between does not count.

**Left open, because safety wins.** The third row, a liar that withholds the invalid body for 3 s, and an honest chain that grows meanwhile.

| Option, judged on paper | Why not |
| --- | --- |
| Resume after any time, or age a lighter chain | Only a sidecar fetches claims below the best chain. An honest peer could come and go unseen, and a short second outage would release a liar's fork |
| Resume for any chain that has the old blocks | A liar could extend its overtaken fork behind the invalid branch, and skip the 18 s |

**Tests,** in `majority`: `honest_blocks_keep_their_age_across_a_rejected_branch` and `fork_does_not_keep_its_age_across_a_branch_that_is_rejected_late`. `honest_blocks_age_while_an_invalid_branch_is_the_best_chain` is expected to fail.
