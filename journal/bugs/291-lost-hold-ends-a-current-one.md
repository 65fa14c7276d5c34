# 291: the end of a lost holder's notice released another hold

**Found by** the model tester of signers and relays, and by the model developer as bug 289. The fix for [276](276-holder-restart-ends-a-peer-hold.md) caused it.

**Symptom.** A lost holder had held 5 blocks, and a connected relay held 200. A lagging peer confirmed the five, and the node committed the relay's fork.

**Cause.** The relay's notice was ignored in favor of the stored one, which then ended in the same pass. That pass had no hold.

**Fix.** A stored notice that is confirmed ends before the others are compared with it.

**Test.** `confirming_the_blocks_of_a_lost_holder_releases_none_that_a_relay_holds`.
