# 481: Long polls of other clients keep the full node on a replaced branch

**Found by** the model tester of the payment fixes. The first fix of bug [128](128-save-misses-a-slow-reorg.md) caused it, and it was in no release.

**Symptom.** Four clients waited in `getblocktemplate` or `waitfornewblock`. After a reorg of one block, the full node got no further block, and commits stopped.

**Cause.** The offer waited for a poll, the poll for one of the four RPC threads, and those for a new tip.

**Fix.** The offer waits at most 20 s.

**Cost.** With all RPC threads occupied, a reorg takes 20 s instead of the 0.2 s of release 0.3.0. That brought back a part of 128, until the [payment log](../payment-log.md) closed it.

**Test.** `reorg_reaches_a_full_node_that_answers_no_call_before_it`.
