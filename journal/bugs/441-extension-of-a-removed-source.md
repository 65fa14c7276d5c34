# 441: after a restart, a removed source's extension stalled the fleet

**Found by** a model tester of the fixes for signed fleets, on real processes.

**Symptom.** The stored headers ended at 350, and the honest source at 300. Signers and followers stalled until the next block.

**Cause.** My fix of bug 207 cut such an extension only at the reload, and only for sources that were connected then.

**Fix.** Each pass cuts it, once the first dials have ended and the best source's chain is verified to end below it.

**Test.** `restart_cuts_the_extension_of_a_removed_source` in the core's adversary tests.
A second model tester found that this also cut the headers of a store of 0.3.0 to a lagging source. A record that names no source is now left alone, which
`upgrade_does_not_cut_the_stored_headers_to_a_lagging_source` tests.
