# 292: a heavier, invalid deep fork erased the record of the honest chain (partly fixed)

**Found by** the model tester of the operator's tools.

**Symptom.** A liar showed a heavier, invalid chain from height 500. The operator rewound to 500 while the honest peer was down. The node rejected that chain and
committed a lighter fork. Likewise, a checkpoint at 600 and a restart also ended an earlier `deep_fork` at 700.

**Cause.** The node kept only the heaviest chain that it waits for, and nothing restored the other when that one ended.

**Fix.** The commit record also has the heaviest chain that was displaced: an earlier deep fork at another height, or the chain that a rewind removes. It
becomes the deep fork once no known chain has its work, and ends with a checkpoint above its fork. The first version also ended it at an invalid block below its
fork, which failed the tester's case with two deep forks ([294](294-rejection-ends-the-wait-for-another-chain.md)).

**Alternative.** The sidecar's rivals on every node would also cover a chain that an ordinary reorg replaces. They stalled the audit
([517](517-rival-near-the-tip-stalls-an-engine-node.md)).

**Cost.** 40 bytes of the record's padding, and a field of `CommitState`.

**Limits.** One chain is kept, and two deep forks at the same height count as one chain. A liar that can outweigh the honest chain can therefore still evict it,
but could as well mine a valid chain ([220](220-work-of-invalid-blocks.md)).

**Tests.** The two `rewind_for_an_invalid_chain_keeps_*` tests and `checkpoint_that_excludes_one_deep_fork_keeps_another`.
The expected failure for the limit is `rewind_keeps_a_deep_fork_that_one_at_the_same_height_has_displaced`.
