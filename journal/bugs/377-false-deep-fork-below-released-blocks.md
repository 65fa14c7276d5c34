# 377: a reorg below released, unexecuted blocks was reported as `deep_fork`

**Found by** the model tester of client histories, on real processes.

**Symptom.** A heavier chain forked at the committed height while the engine was busy. Until the engine's next position, the node showed
`deep_fork` and advised a rewind. It then switched by itself.

**Cause.** The report compared the fork with the irreversible height, which includes released blocks until the restarted executor has
reported its position. The same applied at a start, and to a rejection that was not yet applied.

**Fix.** While that answer is pending, the fork is reported at once only if a commit, a durable acknowledgement or the reported position is
above it. Otherwise the node is not synced, stalls with `executor` after the usual 8 s, and reports `deep_fork` after 25 s. Fork choice, the
commit limit, signing, exports and the commit record do not read the stall code, and are unchanged.

**Considered and not built.** Comparing the fork with the committed height. That hides an engine that has persisted the blocks.

**Cost.** If an executor has persisted such blocks without acknowledging them and is then down, `deep_fork` appears 25 s later, also after
each start. If one that lacks them is down for longer than that, the node cannot tell, and reports `deep_fork` until it answers.

**Test.** `fork_below_released_blocks_is_deep_only_if_the_executor_position_is_above_it` and
`fork_below_released_blocks_is_deep_after_the_position_timeout` in the core's adversary tests fail without the fix. On real processes, the
original case showed no `deep_fork` in 3 runs, nor did an engine that answered after 12 s. An engine that had persisted the blocks caused it
after 0.35 s, and an absent one after 25.4 s.
