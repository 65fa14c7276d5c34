# 218: with only liars, any fork that passes the work rule is committed (open)

**Open.**

**Found by** the model that built the work rule, from its definition.

**Symptom.** An eclipsed node commits a lighter fork that has over half of the earlier work rate. If its anchor has no checkpoint, it also commits a chain that was mined
from genesis, has `min_chain_work`, and is dated up to the present.

**Cause.** The node can compare only the chains that it is sent.

**Options, judged on paper.**

| Option | Result |
| --- | --- |
| Require more than half of the rate | It moves the price, and excludes no forger who pays it. By the study behind [the rule](../work-rule.md), 60% would have stalled Bitcoin for a week in 2021 |
| Require several peers or subnets to agree | Addresses cost a liar less than work does, and promise 4 allows one honest peer |
| Apply the rate check from the timestamp of genesis | The forger also chooses the difficulty that the rate is compared with, and can date its blocks from genesis on. Honest native chains start years after genesis, and would fail |
| Add a time and a mean work to `min_chain_work` | That is a weaker checkpoint, which existing anchors lack as well |
| Commit nothing by the work rule without a checkpoint | It closes the second case, but stops every node whose anchor is only `min_chain_work`, which is a promised setup |

**Why no fix exists.** For every chain that the node would commit from an honest peer, there is a world in which a liar sends the same bytes at the same times, while a heavier
chain exists out of reach. The node's inputs are identical, so it acts the same. Any rule that commits a block above its checkpoints and signatures therefore commits a forgery in some world, and can
only set the price. Checkpoints give "never", and so do signers for a follower while fewer than a quorum are stolen or deceived. The work rule gives a price: about half of the earlier rate above a
checkpoint, and without one, about `min_chain_work` in total.

**Tests.** `lighter_fork_fails_without_an_honest_peer` and `chain_that_a_forger_mined_from_genesis_fails_without_a_checkpoint` in the work rule's tests, both expected to fail.
`fork_of_an_eclipse_equals_an_honest_chain_with_fewer_miners` runs a node in both worlds, with and without a checkpoint, and compares its inputs.

**Two later proposals.** Using the rest of the 30 s after the loss of a listed peer is now the rule: see [the majority](../majority.md). An eclipse must last about 24 s, unless the liars are most of the list.
A timestamp and a mean work in exported anchors would change nothing, because every export has checkpoints, which already exclude a chain from genesis. Only a typed `min_chain_work` lacks them, and it would lack the new fields too.
