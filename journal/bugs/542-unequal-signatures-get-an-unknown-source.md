# 542: bug 531 returned if the removed keys had signed unequal heights

**Found by** the model tester of the fix for [290](290-one-signature-hides-the-stored-chain.md), which caused it. No release has it.

**Symptom.** Two stolen keys signed 600 and 601. After a restart with new keys, the signer stalled with `header_unavailable` while any source was down.

**Cause.** Only signatures of the main tip itself were counted. That of a descendant is stored with its own branch.

**Fix.** At first, the keys of the stored branches that extend the main tip counted too. That left [545](545-signed-tip-is-inferred.md), whose fix counts no keys.

**Test.** The fourth case of `headers_that_only_removed_keys_or_a_removed_checkpoint_vouched_for_stop_counting`.
