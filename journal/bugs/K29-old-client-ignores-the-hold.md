# K29: a client of release 0.4.0 does not learn of its source's hold

**Open in part.**

**Found by** the model that tested the [upgrade order](../peer-commit-limits.md#upgrade-order). An old node behind an upgraded one committed 40 forged blocks.

**Cause.** Such a client ignores CommitLimit, and commits each body that has its depth in headers. A source offers the bodies that its own source has supplied and holds.

**Fix.** A peer with the features of 0.4.0 or older is offered and served no body above the commit limit. It still gets every header, so no heavier chain is hidden from it.
A real node of 0.4.0 behind one that waited for a majority committed 38 forged blocks before, and now commits the honest chain.

| Option not taken | Why |
| --- | --- |
| Withhold only the bodies that are held | The client already has the first bodies of a fork when later headers bury them |
| Apply it to every peer without CommitLimit | Native clients that are not chainsync nodes commit nothing, and would lose the tip |

**Cost.** Old followers and sidecars have the same handshake. Behind only nodes of this release, a node of 0.4.0 commits, but lacks the bodies at the tip, and can be unready with `body_unavailable`.
A sidecar's full node then lags by `confirmation_depth`. A source of 0.5.0 still does not protect it.

**Test.** `client_without_limits_is_offered_no_block_that_a_source_holds`.
