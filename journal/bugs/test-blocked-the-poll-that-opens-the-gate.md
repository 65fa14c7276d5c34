# A test blocked the poll that opens the payment gate

**Found by** the tests with random pauses of their processes: `killed_full_node_does_not_mine_a_replaced_payment` got error -28 in 1 of 20 runs.

**Cause**, inferred from the log and the code. The sidecar noticed the full node's restart only after two payments, and closed the gate. The test then blocked every poll, so nothing opened it.

**Fix.** The test waits for a whole poll first. It passed in 60 of 60 such runs.

**Cost.** None.
