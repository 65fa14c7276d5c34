# 425: a native claim without a hash never syncs its last headers

**Found by** the model tester of header sync, with a mock peer that omits the hash, as the protocol allows. The headers above the last multiple
of 1,024 were not fetched in 70 s.

**Cause.** Every request stopped at a skeleton entry, and the claimed tip was the only entry above that multiple.

**Fix.** The last headers are requested without a stop hash, and the claim is resolved by a pin with its height and work.

**Cost.** Such a peer needs one more skeleton request for each claim.

**Test.** `native_claim_without_a_hash_is_synced_to_its_tip`.
