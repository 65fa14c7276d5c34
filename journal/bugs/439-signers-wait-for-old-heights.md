# 439: signers waited for heights that were withdrawn or had expired

**Found by** a model tester of the fixes for signed fleets, on real processes.

**Symptom.** After a lying source was replaced, all three signers were at 303 and reported that a quorum was ahead. In another case, the expired
heartbeats of two stopped, deceived signers stalled the honest one.

**Cause.** My fix of bug 334 made a signer remember each key's last height while synced. Only a synced heartbeat lowered it, which the stall prevented.
An existing test had shown the second case, and I had wrongly changed its setup.

**Fix.** That memory is removed. Followers already become unready behind a lagging signer, and keep their full nodes' blocks.

**Test.** `follower_that_becomes_a_signer_takes_no_stored_header_that_its_source_lacks` in the core's adversary tests, with its setup restored.
