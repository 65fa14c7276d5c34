# 7502: payments that the log lacked when their conflicts or children were logged

**Found by** the payment model, in 7 of 1,200,000 seeds. None has been shown on real processes.

| Seeds | History | Fix |
| --- | --- | --- |
| 734,023, 1,071,088 | A replacement of an ancestor evicts a payment and its unlogged parent during its request. It was acknowledged as replaced, and lacked that parent when a block returned it | A payment with a replaced ancestor is not acknowledged, also if the mempool lacks it |
| 670,297, 754,938 | A reorg returns the unlogged parent of a logged direct payment. The parent was cancelled, so the child did not return once the parent's conflict was void | A restored parent is inserted before its conflicts |
| 972,112 | A block has B during its request, so B has no time in the mempool. After a reorg and a kill, `mempool.dat` returns its unlogged original A, which replaces B | In part: the replay of B [comes first](7106-unlogged-original-returns-after-a-kill.md). **Open** if the mempool then refuses B, as without `mempoolreplacement` |
| 1,039,963 | As in the second row, but one poll logs both the parent and the child K. A block has the parent's conflict, and the payment that K had replaced returns. K cannot be mined | **Open** |

After these fixes, 5 of 600,000 fresh seeds failed in those two ways, and each also fails without the fixes: 2,175,422, 2,240,942 and 2,453,311 in the first, and 2,546,147 and 2,546,193 in the second. In 2,546,147 the direct child stays replaced.

**Why those are open.** In the first, only the sidecar's clock could date B, and comparing two clocks was bug K35. For the second, each restored payment could be inserted instead of cancelled.
That was rejected: one that a block has shown first may be the sender's second payment, and mining it again would then return the first.

**Tests.** The seeds of the first two rows, and the expected failures `unlogged_original_does_not_replace_a_payment_that_was_mined_during_its_request` and `payment_stays_replaced_by_the_child_of_an_unlogged_parent_that_loses_to_a_block`.

**Cost.** A batch with a child and then a replacement of its parent gets 503 after 5 s. Its repeat refuses the child.
