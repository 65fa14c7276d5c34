# 545: bug 531 remained for distant signatures and a larger quorum

**Found by** the model tester of the fix for [542](542-unequal-signatures-get-an-unknown-source.md). No release has it.

**Symptom.** The stall of bug 531, if the removed keys had signed heights 600 apart, or the restart also raised the quorum.

**Cause.** A start counted stored signatures to learn whether a quorum had signed the main tip. It has neither all of them nor the former quorum.

**Fix.** It counts none. [290](290-one-signature-hides-the-stored-chain.md) needs a store without tips of sources, and 531 one with them, so that decided, until [546](546-signer-without-source-tips.md).

**Cost.** An upgrade from 0.3.0 that also replaces a stolen quorum has the stall of [252](252-upgrade-forgets-a-source.md).

**Test.** The fifth case of `headers_that_only_removed_keys_or_a_removed_checkpoint_vouched_for_stop_counting`.
