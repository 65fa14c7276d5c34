# 539: the lost work of an invalid chain stayed required

**Found by** the model tester of the store. The fix of bug [269](269-cut-after-corruption-forgets-the-work.md) caused it.

**Symptom.** A sidecar had stored a liar's heavier chain, and its last header became corrupt. The full node then rejected a block of that chain. The sidecar stalled
with `header_unavailable` beside a synced honest peer.

**Cause.** Commits wait for the work of the lost tip. Only the lost header linked that tip to the kept records, so nothing proves that it descends from the rejected block.

**Fix.** The commit record has the hashes of the last header and of five ancestors, up to 256 below it. They identify the lost chain in its
record ([297](297-invalid-chain-ends-a-rewinds-wait.md)), which ends if one of them descends from the rejected block.

**Not built.** Ending the wait at the rejection of any kept record. A lost write leaves the same files with the honest tip lost above the stale records of an
invalid branch, and a lighter fork would then be committed, as in 269.

**Cost.** 192 bytes of the record's padding, and reading about 350 cached headers in each commit that has new ones.

**Limit.** The stall remains if none of these blocks is kept at or above the invalid one, as after the loss of over 256 headers. A checkpoint above the height in its reason ends it.

**Test.** `lost_header_above_an_invalid_block_does_not_stop_commits`, on real processes.

**Later change.** Since [2008](2008-shared-checkpoint-ends-a-record.md), no checkpoint ends the record of 0.3.0 after a rewind to its fork. The node waits for that work, or syncs into an empty directory.

**Since the [chain records](../chain-records.md) were unified.** The stall remains, and `chainsync chain-records remove` ends it, also for a record without hashes. Test: `removal_ends_the_work_of_an_invalid_chain_whose_hashes_are_lost`. No expected failure is left. The known issues list the remaining stall under [703](703-checkpoint-leaves-a-chain-record.md).
