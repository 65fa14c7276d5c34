# K29: a client of release 0.4.0 does not learn of its source's hold (open)

**Found by** the model that tested the [upgrade order](../peer-commit-limits.md#upgrade-order). An old node behind an upgraded one committed 40 forged blocks.

**Cause.** Such a client ignores CommitLimit, and commits each body that has its depth in headers. A source offers the bodies that its own source has supplied and holds.

**Why it is open.** Old followers and sidecars have the same handshake, and need those bodies for the tip. Upgrade a node before its sources.

**Test.** The expected failure `client_without_limits_is_offered_no_block_that_a_source_holds`.
