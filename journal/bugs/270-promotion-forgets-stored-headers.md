# 270: a node that a reload made a signer committed a lighter fork

**Found by** the model tester of the fixes for signers, on real processes. Earlier releases have it too.

**Symptom.** A node had 400 headers of a peer that was down. A reload gave it a key, with that peer and a liar as sources, and it committed and signed the liar's fork of 390.

**Cause.** My fix of [bug 252](252-upgrade-forgets-a-source.md) recorded the stored chain only at a start.

**Fix.** A change of the role records it in the same way, at the same cost.

**Test.** `promotion_by_a_reload_keeps_the_stored_chain_of_a_source_that_is_down`.
