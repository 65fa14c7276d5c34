# 2131: a sidecar withholds mined blocks from its only outside peer (open)

**Found by** a model tester on real processes. Release 0.4.0 does not have it.

**Symptom.** A sidecar lists one outside Bitcoin node, its own full node mines, and another sidecar lists that full node. After a restart of the sidecar or of the outside node,
no mined block leaves and nothing is committed, until the outside node delivers a block.

**Cause.** `may_be_cycle` makes the outside node a client, so the cap on the offer applies to it.

**Tests.** None yet.
