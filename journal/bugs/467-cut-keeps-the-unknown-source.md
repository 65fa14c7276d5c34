# 467: the tip of an unknown source outlived the cut of its headers

**Found by** the model tester of the fixes for signers, on real processes.

**Symptom.** Upgraded signers had a liar's extension of the honest tip. After the liar's removal they stalled with `header_unavailable`, although their only source had proven 60 other blocks.

**Cause.** My fix of [bug 252](252-upgrade-forgets-a-source.md) compared the sources with the stored chain only while the main log had it. The removal cut it, and its work still counted.

**Fix.** The removal of a source that has proven the stored chain also ends the tip of the unknown source.

**Failed attempt.** Counting any lighter chain above the fork as a conflict once the headers were gone [caused a wrong commit](280-lagging-source-ends-the-stored-chain.md).

**Limits.** After a rewind or a reorg has taken those headers, only more work, a checkpoint or a quorum's signature ends the tip.

**Test.** `stored_extension_of_a_source_that_is_removed_after_an_upgrade_stops_counting`.
