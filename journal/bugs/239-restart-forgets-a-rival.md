# 239: A restart makes a sidecar forget the rival of a partly valid branch

**Found by** the model tester of the last fixes. Release 0.3.0 has it too.

**Symptom.** A sidecar had verified the honest headers, and a heavier fork that ends in invalid blocks. It restarted while the honest
peer was down for 8 s, committed five valid blocks of the fork, and stalled with `deep_fork`.

**Cause.** The fix of [209](209-work-of-invalid-blocks.md) finds rivals among the tips in memory, and a start deletes the spools.

**Fix.** A verified rival counts until it can no longer win, whatever happens to its peers or the process. The coordinator keeps its fork height,
work, tip and, on a signer, its source, and the commit record stores them. A main log that loses a reorg becomes a rival too, since its peers may
have left before. A rival ends once its tip is in the main log, a checkpoint or a signature passes its fork, a block below its fork is invalid, or its
source is removed. One with less work than `confirmation_depth` is not kept, because the depth rule covers it.

**Options that lost.** The record's `deep_fork` field, as for bug 222: it ends once the main log's *headers* have its work, which here they have from
the start. One merged rival: a short, old fork and a stale block at the tip would together pause a whole first sync. Dropping dominated rivals: the
dominating one can become the main chain, and then nothing stands for the other.

**Cost.** If the main chain proves invalid and no peer has the heavier rival any more, the node stalls with `header_unavailable` until a chain has that
work, or a checkpoint excludes it. Beyond 64 rivals, or 8 across a restart, the lightest are merged, which only lengthens the wait. Marks of invalid blocks
move to their own file from the 17th on, to make room in the record.

**Tests.** `rival_of_a_partly_valid_branch_outlives_a_restart`, `rival_outlives_its_peer_a_restart_and_the_rejection_of_the_heavier_branch`,
`checkpoint_or_removal_of_its_source_ends_a_lost_rival` and `lost_rival_that_has_an_invalid_block_stops_no_commit`.
