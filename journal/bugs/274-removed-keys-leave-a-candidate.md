# 274: a signer committed headers that only removed keys had vouched for

**Found by** the model tester of the fixes for signers, on real processes.

**Symptom.** A stolen quorum signed 300 blocks, whose headers came from a peer that was no source. After a reload had replaced those keys, the signer committed 288 of them by the work rule.
The removal of a mistaken checkpoint did the same.

**Cause.** Trusted headers need no source. Only a start or the removal of a source checked again which headers of the main log count.

**Fix.** Every change of the anchor does.

**Cost.** A signer that is ahead of its sources at such a reload is not `synced` until a connected source has its tip.

**Test.** `headers_that_only_removed_keys_or_a_removed_checkpoint_vouched_for_stop_counting`.
