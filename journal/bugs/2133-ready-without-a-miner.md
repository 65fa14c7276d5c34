# 2133: a block from a full node's inbound peer counts as mined

**Found by** a model tester on real processes. Release 0.4.0 has the symptom too.

**Symptom.** A sidecar lists only its own full node, which never mines. An inbound peer of that supplies one block, and is cut off. The sidecar was still ready 40 s later, 50 blocks behind.

**Cause.** `has_mined_block` means only that the full node had a block first. The sidecar cannot tell where that came from.

**Fix.** That flag is deleted, and a full node without ordinary peers never counts toward readiness. Its sidecar commits, and stalls with a reason of its own.
So a lone miner is unready again ([2111](2111-mined-blocks-are-not-relayed.md)): it receives the same bytes as this sidecar.

**Tests.** `full_node_that_is_the_only_source_never_makes_a_node_synced` and `sidecar_commits_the_mined_blocks_of_a_full_node_that_is_its_only_source`.
