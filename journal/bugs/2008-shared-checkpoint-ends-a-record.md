# 2008: a new checkpoint that both chains have ended the wait for the heavier one

**Found by** the second model tester of the chain records, on real processes. Release 0.3.0 also commits the lighter chain.

**Symptom.** A node was rewound to 400, lost `chains.N`, and got a checkpoint at 450. It then committed a lighter chain that forks at 700. With an intact file,
so did a signer, and any node whose checkpoint lay between the last shared sample and the fork.

**Cause.** A checkpoint above a record's fork counted as the operator's choice unless a sample proved that the recorded chain has it ([297](297-invalid-chain-ends-a-rewinds-wait.md)).
With signers, it counted even then ([478](478-no-checkpoint-ends-a-signers-wait.md)).

**Fix.** A checkpoint ends a record only as a signed block does: if its chain contradicts a sample. The stall's reason gives the height above which it would, or says that no sample is left.

**Second find.** The model tester of this fix ended the record of a future-dated honest chain with that chain's own checkpoint. Such a record now has the first block above its fork, which
tells the two sides apart (`only_a_checkpoint_of_another_chain_ends_a_stored_future_rival`). The reason also first gave only the heaviest record's height
(`stall_names_the_height_that_ends_every_heavier_record`).

**Cost.** Only progress, where an operator abandons a heavier chain. Checkpointed and signed blocks are still committed.

- A checkpoint between the fork and the next sample selects nothing, so [487](487-stale-tip-outlives-a-checkpoint.md) is now part of [489](489-nested-stale-tip-outlives-a-checkpoint.md).
- An anchor that was exported at a shared signed block no longer ends a rewound signer's wait. It needs a later signature, or a checkpoint from its source.
- No checkpoint ends a record without a sample above the fork: after a lost `chains.N`, a merge of over 32 unrelated forks, or a rewind to a deep fork that 0.3.0 recorded. The node waits for that work, or syncs into an empty directory.

**What remains.** Three kinds of record still end at a trusted block above their fork height, unless the main log has a sample above that height: a deep fork without hashes (from 0.3.0, or a lost file), a
future-dated rival, and a chain rewound during `signer_conflict`. That block excludes them on the chain that the node had. A rewind to such a deep fork removes that exemption, unless 0.3.0 runs it. After that one, a checkpoint
of the heavier chain still lets a lighter fork above it be committed. That store looks like one with a future-dated rival ([547](547-stored-future-rival-stops-commits.md)), which no checkpoint could end otherwise.

**Tests.** `checkpoint_of_both_chains_keeps_a_record_without_samples`, `no_checkpoint_ends_a_deep_fork_without_hashes_after_a_rewind_to_it` and `checkpoint_ends_a_record_exactly_above_the_height_in_its_stall`.
`only_a_checkpoint_above_the_fork_ends_the_wait_of_a_rewound_signer` replaces a test of 478, which required this wrong commit. The expected failure is `checkpoint_of_both_chains_keeps_a_deep_fork_without_a_tip`.

**Since the [chain records](../chain-records.md) were unified.** No record ends at a trusted block without a differing sample, so this wrong commit is closed. Test: `checkpoint_of_both_chains_keeps_a_record_without_a_tip`. No expected failure is left.
