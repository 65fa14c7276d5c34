# 531: a restart took the headers of removed keys for those of an unknown source

**Found by** the model tester of the fixes for signers, on real processes.

**Symptom.** In the case of [bug 274](274-removed-keys-leave-a-candidate.md), a restart with new keys stalled the signer with `header_unavailable` while any source was down.

**Cause.** My fix of [bug 252](252-upgrade-forgets-a-source.md) attributed every main tip that no stored tip describes to an unknown source.

**Fix.** A main tip that has a stored signature is exempt, if the store has tips of sources. At first it needed none, which caused [290](290-one-signature-hides-the-stored-chain.md).

**Limits.** The headers of a checkpoint that a restart removes still count that way, with the remedies of bug 252.

**Test.** The third case of `headers_that_only_removed_keys_or_a_removed_checkpoint_vouched_for_stop_counting`.
