# 8201: a fork inherited a running wait through `hold.json`

**Found by** the model tester of the fixes, on real processes.

**Symptom.** Honest blocks had waited 17 s for a majority when a fork replaced them. The node restarted 2 s later, and committed the fork 6 s after it had first seen it.

**Cause.** The charge of [7002](7002-saved-wait-exempts-another-chain.md) started at the used part of the gap's deadline, which since [7001](7001-open-claim-shortens-the-majority-wait.md) no longer releases such a block.

**Fix.** Where blocks need a least age, the charge is only the time that the block itself has waited.

**Test.** `majority::fork_inherits_no_running_wait_across_a_restart`.
