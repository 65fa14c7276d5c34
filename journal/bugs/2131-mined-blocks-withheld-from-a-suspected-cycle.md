# 2131: a sidecar withholds mined blocks from its only outside peer

**Found by** a model tester on real processes. Release 0.4.0 does not have it.

**Symptom.** A sidecar lists one outside Bitcoin node, its own full node mines, and another sidecar lists that full node. After a restart of the sidecar or of the outside node,
no mined block leaves and nothing is committed, until the outside node delivers a block.

**Cause.** `may_be_cycle` makes the outside node a client, so the cap on the offer applies to it.

**Fix.** The cap includes the last mined block. The full node had that block before the sidecar, so the sidecar has not withheld it from anyone.

**Option not taken.** If `may_be_cycle` affected only readiness, two sidecars that list each other's full nodes would confirm the blocks of an inbound relay for each other.

**Limits.** That sidecar commits, but is unready until the outside node delivers a block. With two listed peers and two dependent sidecars, the mined blocks leave, and their commits also wait for that.

**Tests.** `restarted_sidecar_passes_mined_blocks_to_a_peer_that_may_depend_on_it` and `echoes_confirm_nothing_and_mined_blocks_are_relayed`.
