# A test read the database of an engine that was starting

**Found by** CI: `tip_balances_follow_reorgs_while_both_sides_are_killed` failed once, in a round that kills only the engine. It did not fail in 24 runs under load. With the test's reader delayed by 1.5 s and each engine's `READY` by 3 s, it failed in 12 of 12.

**Symptom.** The status had `executed_height` at the tip, and the database had other balances.

**Cause.** The test was wrong. The killed engine had acknowledged the tip, and the status shows the last acknowledgement. The new engine reverts its unconfirmed blocks when the node connects, as the protocol requires, and the test read the database before it had executed them again. In most runs the test read it even earlier, and so checked the killed engine's state and not the recovery.

**Fix.** In those rounds, the test first waits until the new process has persisted the tip. The workload, the seed and the assertions are unchanged. With the same delays it passed in 20 of 20 runs.

**Cost.** None.
