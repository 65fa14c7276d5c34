# 232: a signer committed the released blocks of a removed source

**Found by** a model tester of the fixes of bugs 201 and 207, on real processes.

**Symptom.** An engine had paused at 300 with 880 released. A reload replaced the lying source by one that was not reachable yet. The signer then
committed and signed the fork from 701 to 880, of which the engine had been sent nothing.

**Cause.** After a removal, a source had to confirm only the headers above the released block. A release can now be withdrawn, so it is no confirmation.

**Fix.** Where the stored headers may be from a peer that is no source, the confirmation starts at the committed block. The commit limit falls to it,
which withdraws the release.

**Cost.** Replacing the last connected source restarts an executor that has released blocks outstanding.

**Test.** `released_blocks_of_a_removed_source_are_withdrawn` in the core's adversary tests.
