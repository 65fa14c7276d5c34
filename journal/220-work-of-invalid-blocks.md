# 220: the work of invalid blocks confirms blocks without a sidecar (partly fixed)

**Found by** the model tester of the clients and connectors.

**Symptom.** A fork had one valid block, one invalid block and 109 more. The node committed the valid one, and stalled with `deep_fork` beside three honest peers.

**Cause.** The work rule counts headers, whose blocks have not been executed. And after the rejection, the executed blocks below it
stayed within the limit, although the node then knew that their confirmations were invalid.

**Fix of the second part.** After a rejection, every uncommitted block must pass the work rule again. If the next best chain forks
below executed blocks, the executor is restarted, and what it has not persisted is replaced.

**What stays open.** A block that is committed before the executor reaches the invalid one.

- With an engine, no fix exists. Take two chains that are equal up to block h, and differ only in whether h + 1 is valid. The engine can tell
  them apart only after it has executed h, and it never has to undo a block. So any rule that executes h on the valid chain executes it on the other.
- The built-in executor's checks need no state, so they could run ahead. That was not built. Each commit would wait for `confirmation_depth`
  further bodies, which breaks the progress promise for an adequately fast peer and exceeds small staging quotas. On Bitcoin it would gain nothing: a block
  that only spends a missing coin costs the same work, and passes those checks.

A sidecar is not affected, because its full node can undo blocks.

**Tests.** `executed_blocks_are_not_committed_on_the_work_of_a_rejected_branch`, and the expected failure `block_whose_confirmations_are_invalid_is_not_committed`.
