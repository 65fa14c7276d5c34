# 7502: payments that the log lacked when their conflicts or children were logged

**Open in part.**

**Found by** the payment model, in 7 of 1,200,000 seeds. Only the third row has been shown on real processes.

| Seeds | History | Fix |
| --- | --- | --- |
| 734,023, 1,071,088 | A replacement of an ancestor evicts a payment and its unlogged parent during its request. It was acknowledged as replaced, and lacked that parent when a block returned it | A payment with a replaced ancestor is not acknowledged, also if the mempool lacks it |
| 670,297, 754,938 | A reorg returns the unlogged parent of a logged direct payment. The parent was cancelled, so the child did not return once the parent's conflict was void | A restored parent is inserted before its conflicts |
| 972,112 | A block has B during its request, so B has no time in the mempool. After a reorg and a kill, `mempool.dat` returns its unlogged original A, which replaces B | B gets the last `lastsend` or `lastrecv` of `getpeerinfo` as its time. That is the full node's own clock, unlike in bug K35, and follows the arrival of the block |
| 1,039,963 | As in the second row, but one poll logs both the parent and the child K. A block has the parent's conflict, and the payment that K had replaced returns. K cannot be mined | A payment that was logged as cancelled has no known order, so a block with its conflict does not make it or K void |
| 2,546,147 | As before, but a block makes the parent's conflict void. The parent stays cancelled, so the direct payment K is not replayed | **Open** |

**Attempt for the last row.** Each restored payment was inserted before its conflicts instead of cancelled. That seed and 30,000 others then gave no new failure, but only because the checker does not protect a payment that a block has shown first.
Let B replace A, and let a reorg return an unlogged conflict C of B. C may be older than B, or the sender's second payment after it has given up both. The sidecar gets the same replies in both cases, since the reorg gives C a new time in the mempool.
With C inserted, a block that has C makes B void and returns A, and that sender pays twice. The present rule instead withholds a direct payment that the endpoint never acknowledged, so it stays.

Two more of 520,000 seeds fail, with and without these fixes, and neither loses a current payment. In 5,021,433 a record stops a payment whose conflict an unscanned block has.
In 2,002,082 a payment stays replaced because its replacement first lost to a spend that the log lacked, which is the documented rule.

**Tests.** The seeds of the first four rows, `older_original_does_not_replace_a_payment_that_a_block_had_during_its_request` and `original_stays_replaced_if_its_replacement_loses_to_a_restored_payment`.
The expected failure is `direct_child_of_an_unlogged_parent_returns_once_the_conflict_of_that_is_void`.

**Cost.** A batch with a child and then a replacement of its parent gets 503 after 5 s. Its repeat refuses the child.
