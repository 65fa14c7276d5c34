# 3501: a node stayed ready beside a frozen engine that takes unconfirmed blocks

**Found by** the model tester of the clients.

**Symptom.** After SIGSTOP of `tip_balances.py`, the node was ready in 60 of 60 probes and committed 60 blocks, although the engine read no frame.

**Cause.** The coordinator heard only of final blocks. `FINALIZE` has no answer, so commits went on over the blocks that the engine had executed earlier.

**Fix.** The executor's thread reports whether an unconfirmed block is unanswered. After 5 s without an executed block the node is unready, and after 8 s it stalls with `executor`.

**Limit.** The protocol has no ping, so an engine that freezes between two blocks is noticed at the next one.

**Test.** `frozen_executor_with_unconfirmed_blocks_stalls_the_node_until_it_answers`.
