# 236: removing an unused source made signers commit a lighter fork

**Found by** a model tester of the fixes for signed fleets, on real processes.

**Symptom.** Two signers had 1,000 headers of an honest source that was down. A reload removed an address that had never connected, and
both committed and signed a liar's lighter fork.

**Cause.** My fix of bug 207 forgot the best chain at any removal, unless a *connected* source had it.

**Fix.** A signer tracks which items of `sources` have had its best header, and forgets that header only when none of them is listed any more.
The commit record has the hashes of up to three. Discovered peers share one, which counts while discovery is on.

**Limit.** Only the best header is tracked. If its last supplier is removed, a source that is down gets no credit for the part that it had.

**Test.** `removal_of_an_unrelated_source_keeps_the_chain_of_a_source_that_is_down` in the core's adversary tests.
