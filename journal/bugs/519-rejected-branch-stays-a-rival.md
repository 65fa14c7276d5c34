# 519: A rejected branch stays a rival

**Found by** the model tester of the sidecar's fixes. The fix of bug 239 caused it.

**Symptom.** A liar sent an invalid branch, a second one, and the first again with another last block. Both were rejected, but commits stayed stopped with `header_unavailable`.

**Cause.** A lost rival's fork height could only fall. So nothing showed that it had the rejected block.

**Fix.** The coordinator keeps the hashes of its ancestors at doubling distances from both ends, and raises the fork to the last one in the main log.

**Second fix.** A restart forgot those hashes, so the same stall followed one. They are now in the file `rivals`, which is written before the commit record that has a new rival.

**Still open.** The hashes may all lie outside the shared part above the invalid block. The rival then stays until a checkpoint excludes it.
Dropping a rival that only may have the block is bug 239: a liar forks from the honest chain between two of its hashes. An exact answer needs
every hash of every lost chain, without bound. It would gain little, since that liar could as well withhold the bodies of its heavier chain (bug 510).

**Cost.** Two syncs for each change of the stored rivals.

**Tests.** `lost_rival_ends_when_its_invalid_block_returns_under_another_tip`, `lost_rival_ends_when_its_invalid_block_returns_after_a_restart` and
`samples_survive_a_power_cut_exactly_while_their_rival_is_stored`. `lost_rival_ends_when_only_a_short_part_with_its_invalid_block_returns` is expected to fail.
A source's tip on a signer has no sampled hashes at all, so it can outlive the rejection of a block that it shares with another chain. The expected failure for that is
`rejection_ends_the_tip_of_a_source_that_shares_the_invalid_block`; the other seeds of `fork_model` add a checkpoint in that case on signers and sidecars.

**Since the [chain records](../chain-records.md) were unified.** A source's chain now has samples too, so `rejection_ends_the_tip_of_a_source_that_shares_the_invalid_block` passes. If the samples miss the shared part, the stall names the tip that `chainsync chain-records remove` takes: `removal_ends_a_lost_rival_whose_samples_miss_its_invalid_block`. No expected failure is left. The known issues list the remaining stall under [703](703-checkpoint-leaves-a-chain-record.md).
