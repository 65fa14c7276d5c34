# 539: the lost work of an invalid chain stays required (open)

**Found by** the model tester of the store. The fix of bug [269](269-cut-after-corruption-forgets-the-work.md) caused it.

**Symptom.** A sidecar had stored a liar's heavier chain, and its last header became corrupt. The full node then rejected a block of that chain. The sidecar stalled
with `header_unavailable` beside a synced honest peer.

**Cause.** Commits wait for the work of the lost tip. Only the lost header linked that tip to the kept records, so nothing proves that it descends from the rejected block.

**Not fixed.** A rejection of a kept record could end the wait. But a lost write leaves the same files with the honest tip lost above the stale records of an
invalid branch, and a lighter fork would then be committed, as in 269. So safety wins, as in [533](533-lagging-peer-after-a-cut.md). This was reasoned, not built.
The stall ends once the honest chain has that work, or with a checkpoint above the height in its reason.

**Test.** The expected failure `lost_header_above_an_invalid_block_does_not_stop_commits`.
