# 467: the tip of an unknown source outlived the cut of its headers

**Found by** the model tester of the fixes for signers, on real processes.

**Symptom.** Upgraded signers had a liar's extension of the honest tip. After the liar's removal they stalled with `header_unavailable`, although their only source had proven 60 other blocks.

**Cause.** My fix of [bug 252](252-upgrade-forgets-a-source.md) compared the sources with the stored chain only while the main log had it. The removal cut it, and its work still counted.

**Fix.** Once those headers are gone, a source leaves that chain by proving any lighter one above the fork. The tip ends when every source has.

**Cost.** After such a cut, a rewind or a reorg, a source that only lags above the fork is no longer told from one on another chain.

**Test.** `stored_extension_of_a_source_that_is_removed_after_an_upgrade_stops_counting`.
