# 292: a heavier, invalid deep fork erased the record of the honest chain

**Found by** the model tester of the operator's tools.

**Symptom.** A liar showed a heavier, invalid chain from height 500. The operator rewound to 500 while the honest peer was down. The node rejected that chain and
committed a lighter fork. Likewise, a checkpoint at 600 and a restart also ended an earlier `deep_fork` at 700.

**Cause.** The node kept only the heaviest chain that it waits for, and nothing restored the other when that one ended.

**First fix, since replaced.** The commit record also has the heaviest chain that was displaced: an earlier deep fork at another height, or the chain that a rewind removes. It
becomes the deep fork once no known chain has its work, and ends with a checkpoint above its fork. The first version also ended it at an invalid block below its
fork, which failed the tester's case with two deep forks ([294](294-rejection-ends-the-wait-for-another-chain.md)).

**Alternative.** The sidecar's rivals on every node would also cover a chain that an ordinary reorg replaces. They stalled the audit
([517](517-rival-near-the-tip-stalls-an-engine-node.md)).

**Second fix.** The first kept one chain, and took two deep forks at the same height for one. Each chain now has its own record ([297](297-invalid-chain-ends-a-rewinds-wait.md), with the cost).

**Third fix.** The seeded model then found the same on signers and sidecars, which keep a lighter chain as a source's tip or a rival. A rewind below a checkpoint lowered its fork, so
the checkpoint seemed to exclude it. A rewind, and a recovery that finds lost headers, now give each such chain a record; removing its source no longer ends it. A cut for corruption
while the node runs records only the main log. The model also showed that a source which closed its connection right after its last headers left no tip for them; the disconnect now records it.
And a sidecar kept no rival for honest headers that extended its main log during a `deep_fork`; during one, it now records every spool that outweighs that log.

**Tests.** The two `rewind_for_an_invalid_chain_keeps_*` tests and `checkpoint_that_excludes_one_deep_fork_keeps_another`.
For the second fix, `rewind_keeps_a_deep_fork_that_one_at_the_same_height_has_displaced`.
For the third, `rewind_below_a_checkpoint_keeps_the_chain_of_a_source_that_an_invalid_one_outweighs` on real processes, and `fork_model`.
