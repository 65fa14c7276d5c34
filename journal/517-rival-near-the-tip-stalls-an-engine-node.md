# 517: the rule for rivals stalled nodes without a sidecar

**Found by** the model fixer of bug 220, the model tester of that fix, and the audit. It was in no release.

**Symptom.** With a depth of 10, chains of 55 and 50 blocks forked at height 30. The engine executed the heavier one up to 45, and the
committed height stayed at 30. A deep reorg and the advised rewind were enough for that. In the audit, `native_archive` and `native_pruned_socket`
committed nothing for four minutes, and `bitcoin_early_switch` and `bitcoin_late_switch` had gaps of 61 s. `bitcoin_reconnects`, `future_header` and
`native_slow_clock_fork` failed too.

**Cause.** The second attempt at [220](220-work-of-invalid-blocks.md). If block 46 is invalid, the lighter chain wins, and the engine may not execute
that block yet. The audit's failures were not traced further. The Rust tests missed them, and the simulator did not enable the rule.

**Fix.** The attempt is undone.

**Tests.** `rewind_to_a_fork_that_only_the_engine_is_past_can_be_repeated`, and those cases of the audit.
