# 297: an invalid chain that arrived after a rewind ended the wait for the removed one

**Found by** the model tester of the fix of bug [292](292-deep-fork-displaces-another.md).

**Symptom.** A node was rewound to 500 while its honest peer was down. A liar then showed a heavier chain whose block 501 was invalid. After the rejection, the node
committed a lighter fork. One invalid chain can do so twice: a second rewind clears its mark, and a stop right after the rejection loses it.

**Cause.** The record had only a height and a work. It ended once the main log had that work, although those blocks were not executed yet.

**Fix.** Each verified chain outside the main log has a [record](../../docs/contributing/architecture.md#chain-records) with its tip and some of its blocks. It stops
commits while it outweighs the followed chain, and ends only on evidence about its own chain. That replaced the displaced fork (292), the rewound block (284, 617), the
cut heights (478), the follower's copy of those rules (293) and the rule for rejections (294). It also covers an honest chain that an ordinary reorg replaces, or that
arrives while an invalid one is the best.

The rule differs from the one that stalled the audit ([517](517-rival-near-the-tip-stalls-an-engine-node.md)): a record is compared with the work of headers, not of executed blocks.

**Wrong guesses.** The stored rival that is ahead of the clock first got no tip. In a seed of the simulator it became present after a restart, failed execution, and kept its work required.

**Cost.**

- A file that is replaced, with two syncs, in each commit that changes a record. It needs free space, also in a `rewind`.
- A heavier chain whose peers leave before it is shown invalid now stalls the node even if another chain had replaced it meanwhile, as on a sidecar
  ([519](519-rejected-branch-stays-a-rival.md)). So does an invalid chain without a known tip: a deep fork that 0.3.0 recorded, or one of over 32. A checkpoint above the fork ends each stall.

**Limits.** A checkpoint above the fork counts as the operator's choice unless the node can prove that the recorded chain has it. A chain that arrived within a second of a power cut may be lost.

**Tests.** `invalid_chain_that_arrives_after_a_rewind_keeps_the_removed_work` and `later_checkpoint_that_the_removed_chain_is_known_to_have_keeps_its_work`, on real processes, and the
seeded `fork_model` of the store. Before the fix, 38 of its first 1,000 seeds had a wrong commit; now none of 5,000 has one, or stalls.
