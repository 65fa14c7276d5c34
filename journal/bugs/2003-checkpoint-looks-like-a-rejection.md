# 2003: a holder's new checkpoint looked like a rejection

**Found by** the model tester of the fix for [278](278-holder-outage-ends-a-peer-hold.md).

**Symptom.** A holder got a checkpoint of the honest chain by a reload, and its client committed the held fork 0.1 s later. Removing the liar from a signer's sources did the same.

**Cause.** The holder claimed a part of the honest chain. Any lighter, conflicting claim counted as proof that the held chain was invalid.

**Fix.** A node names its last eight invalid blocks in the new frame InvalidBlocks. A rejection also needs one of them to be on the held chain.

**Considered and not built.** Keeping a notice on the holder until it has the earlier work again. That needs no frame, but lasts without end if the checkpoint selects a lighter chain.

**Cost.** One frame type, which release 0.3.0 skips. If the checkpoint selects a lighter chain, the client waits until it gets that checkpoint too.

**Test.** `lighter_branch_of_a_holder_is_no_rejection_without_an_invalid_held_block`. The holders in the tests of a rejection now send the frame. Both original scripts commit the honest chain.
