# 2103: a full node confirms what its sidecar gave it before a wipe

**Found by** a model tester on real processes, in six of six runs.

**Symptom.** A sidecar with a `confirmation_depth` of 5 lists only a relay with one of 50. It restarts on an old or empty disk, or after `rewind`, while the relay is paused for 8 s.
It commits 195 although the relay's limit is 150, and a reorg of 30 blocks then orphans commits. Without the pause it does not.

**Cause.** A full node confirms the headers that it delivers first. The restarted sidecar does not know that it supplied them itself.

**Fix.** The config decides who confirms, and the delivery order is gone: see [the design](../peer-commit-limits.md#echoes-of-peers-without-a-limit).

**Tests.** `full_node_confirms_nothing_beside_another_source` and `echo_confirms_nothing_for_a_node_that_dials_nobody`.
