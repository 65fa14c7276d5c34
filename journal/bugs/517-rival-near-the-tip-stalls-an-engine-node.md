# 517: the rule for rivals stalled nodes without a sidecar

**Found by** the model fixer of bug 220, the model tester of that fix, and the audit. It was in no release.

**Symptom.** With a depth of 10, chains of 55 and 50 blocks forked at height 30. The engine executed the heavier one up to 45, and the
committed height stayed at 30. A deep reorg and the advised rewind were enough for that. In the audit, `native_archive` and `native_pruned_socket`
committed nothing for four minutes, and `bitcoin_early_switch` and `bitcoin_late_switch` had gaps of 61 s. `bitcoin_reconnects`, `future_header` and
`native_slow_clock_fork` failed too.

**Cause.** The second attempt at [220](220-work-of-invalid-blocks.md). If block 46 is invalid, the lighter chain wins, and the engine may not execute
that block yet. The Rust tests missed the audit's failures, and the simulator did not enable the rule. They were traced later, with that commit's own build:

| Case | Executor | What the commits waited for |
| --- | --- | --- |
| `native_pruned_socket` | Engine | The work of a fork that is one block lighter. The engine may execute only up to the limit, 100 blocks below the tip, so the height stayed at the fork, 899 |
| `bitcoin_early_switch`, `bitcoin_late_switch`, `bitcoin_reconnects` | Built-in | The bodies of 90 to 97% of a chain of 18,000 or 24,000 blocks, since the rival has that much work. The gaps were 51, 47 and 85 s. This is bug 516 on every node |
| `future_header` | Built-in | A rival's work of 96,649 with its headers ahead of the clock, against 96,001 for the whole valid chain |
| `native_archive` | Built-in | A rival at height 1,350, although all 1,500 honest bodies were valid. Branches with such headers fork there or above it; which one it was is not known |
| `native_slow_clock_fork` | Built-in | Nothing above the fork was committed after the node had switched to the honest chain, and it reported `syncing` instead of `clock_behind` |

Counting only a rival's present work might cure the last three rows. The second row is the rule itself.

**Fix.** The attempt is undone.

**Tests.** `rewind_to_a_fork_that_only_the_engine_is_past_can_be_repeated`, and those cases of the audit.
