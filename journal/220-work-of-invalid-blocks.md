# 220: the work of invalid blocks confirms blocks without a sidecar (partly fixed)

**Found by** the model tester of the clients and connectors.

**Symptom.** A fork had one valid block, one invalid block and 109 more. The node committed the valid one, and stalled with `deep_fork` beside three honest peers.

**Cause.** The work rule counts headers, whose blocks have not been executed. And after the rejection, the executed blocks below it
stayed within the limit, although the node then knew that their confirmations were invalid.

**Fix of the second part.** After a rejection, every uncommitted block must pass the work rule again. If the next best chain forks
below executed blocks, the executor is restarted, and what it has not persisted is replaced.

**Fix of the first part.** Every node now has the sidecar's rule for rivals ([209](209-work-of-invalid-blocks.md)): nothing above the fork of
a verified chain is committed until the valid blocks have as much work.

- The built-in executor's checks need no state. They run on each body when it arrives, and on those of an earlier process before
  a commit counts their work. The verdict always comes from the stored copy, so a bit flip in memory marks no branch.
- An engine validates only by executing. It still gets every block within the limit, and only the commit and the signature wait.
  A rival counts if it has over `confirmation_depth` blocks' worth of work above the fork. A shorter one would pause commits after ordinary reorgs.

On real processes, a fork with 105 valid and 60 further blocks, beside 150 honest ones, had left the node `synced` on the fork.

**Tried and removed.** The sidecar's depth rule was built for the built-in executor too, and also stopped a lone liar that withholds the
invalid body. But with one honest peer of 20 Mbit/s and 1 MB bodies, the first commit took 37.8 s instead of 0.85 s. That breaks the
progress promise in plain use, and a lone liar gets the same commit with valid blocks of the same work (bug 218).

**Cost.** Bug 516 now applies to every node that commits by the work rule, and [517](517-rival-near-the-tip-stalls-an-engine-node.md) to engines. Bodies
that were staged before a restart are read twice.

**What stays open.**

- Without a rival that counts, a block is committed before the bodies on top of it are validated.
- An engine gets the fork's valid blocks, and must be rolled back. No fix exists: take two chains that differ only in whether block h + 1
  is valid. The engine can tell them apart only after it has executed h, so a rule that ever executes h on one does so on the other.

**Tests.** `block_whose_confirmations_are_invalid_is_not_committed`, `valid_prefix_of_a_heavier_branch_is_not_committed_beside_a_rival`,
`executed_blocks_are_not_committed_on_the_work_of_a_rejected_branch`, and for the two chains,
`commits_above_a_deep_rival_wait_for_as_much_executed_work`. The expected failure is `engine_node_commits_no_block_whose_confirmations_are_invalid`.
