# 546: bug 531 remained for a signer that had heard no source

**Found by** the model tester of the fix for [545](545-signed-tip-is-inferred.md), which caused it. No release has it.

**Symptom.** A signer whose sources were all down got a fork from two stolen keys. After a restart with new keys, it stalled with `header_unavailable` while any source was down.

**Cause.** A record without tips of sources was taken for a store of 0.3.0.

**Fix.** The record says whether a signer has written it. Three earlier fixes had inferred that.

**Considered.** Exempting a tip with a quorum's signatures would drop the stored chain of a source in an upgrade that also replaces the keys.

**Test.** `headers_of_removed_keys_stop_counting_on_a_signer_that_has_heard_no_source`.
