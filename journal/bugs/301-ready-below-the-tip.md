# 301: A sidecar is ready while its full node is below the tip or on a fork

**Found by** the model testers of the Bitcoin connectors and of the operator's tools.

**Symptom.** `/readyz` was 200 with `litecoind` at 100 of 200 blocks; for good with a small `staging_quota`; and on a signer whose
full node was on a fork of 80 blocks.

**Cause.** The full node's height was compared with the downloaded height, and its branch only up to the commit limit. Connected
blocks counted against the quota until they were committed.

**Fix.** The full node is `synced` only if it has connected, by hash, the tip that was offered at most 5 s ago, or has a branch
of the same work that forks above the commit limit. A lighter branch is `behind`, not `forked`, since the full node leaves it by
itself. Connected blocks without their depth are exempt from the quota.

Reading also showed that a stopped full node replaced `deep_fork`, `sources_on_fork` and `signer_conflict` by `executor`. Those now stay.

**Cost.** A sidecar is unready while the body of its best header is missing for more than 5 s, also if a miner withholds it.

**Tests.** `sidecar_is_not_ready_while_its_full_node_lacks_the_last_bodies`, `signer_reports_a_full_node_on_a_fork_above_the_commit_limit`
and `full_node_reaches_the_tip_with_a_staging_quota_below_the_confirmation_depth`.
