# 236: removing an unused source made signers commit a lighter fork

**Found by** a model tester of the fixes for signed fleets, on real processes.

**Symptom.** Two signers had 1,000 headers of an honest source that was down. A reload removed an address that had never connected, and
both committed and signed a liar's lighter fork.

**Cause.** My fix of bug 207 forgot the best chain at any removal, unless a *connected* source had it.

**Fix.** A signer tracks which items of `sources` have had its best header, and forgets that header only when none of them is listed any more.
The commit record has the hashes of up to three. Discovered peers share one, which counts while discovery is on.

A second model tester showed that one further header from the removed source defeated that. A signer now also keeps the height that each source has had, and a
reload cuts the main log only down to the highest. The sources of a future-dated rival are tracked too, so it ends with their removal even if they are disconnected;
that part was checked only on real processes.

**Final fix.** Those heights were not stored, so a removal by a restart still gave a source that was down no credit. [The stored tip of each source](240-removal-of-a-heavier-fork.md) replaces both patches.

**Test.** `removal_of_an_unrelated_source_keeps_the_chain_of_a_source_that_is_down` in the core's adversary tests.
`removal_of_the_last_supplier_keeps_the_prefix_of_a_source_that_is_down` covers the second case, and
`removal_by_a_restart_keeps_the_prefix_of_a_source_that_is_down` the restart.
