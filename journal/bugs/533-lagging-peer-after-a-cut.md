# 533: a lagging peer gets no commit after a cut for corruption

**Found by** the model fixer of bug [269](269-cut-after-corruption-forgets-the-work.md), with the tester's script, as a cost of that fix.

**Symptom.** A node lost uncommitted headers to corruption, and its only peer had an honest chain with less work than those. It stalled with
`header_unavailable`. Before that fix it committed the peer's chain.

**Cause.** Without the lost headers, a prefix of their chain and a lighter fork of it look the same, so safety wins.

**Not fixed.** The stall ends once a peer has that much work, or with a checkpoint above the height in its reason.

The lost chain's record now has a few of its blocks ([539](539-lost-work-of-an-invalid-chain.md)), so commits up to the last one that the peer has would be safe. That was not
built: it leaves the stall above that block, and a signer would have to sign while it knows of a heavier chain.

**Test.** The expected failure `lagging_peer_gets_commits_after_a_cut_for_corruption`.

**Since the [chain records](../chain-records.md) were unified.** The stall remains, and now names the tip that `chainsync chain-records remove` takes. Test: `lagging_peer_gets_commits_once_the_record_of_a_cut_for_corruption_is_removed`. No expected failure is left. The known issues list the remaining stall under [703](703-checkpoint-leaves-a-chain-record.md).
