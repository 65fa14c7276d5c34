# 359: a source on an orphaned branch caused a false `deep_fork`

**Found by** the model tester of the request histories, on real processes. Release 0.3.0 does not have it.

**Symptom.** One signer's source stopped on an orphaned branch that ended at 403. When the quorum, whose tips were at 501, signed 401, that signer advised a rewind of the fleet, and `verify` said `DISPUTED`.

**Cause.** The source's chain was compared with the main tip. On a signer whose sources lack the signed block, that is the signed block itself.

**Fix.** Above the last checkpoint, the signed chain counts with the confirmations that the work rule needs for the signed block.

**Considered and not built.** Comparing with the tips that the other signers name. Those arrive after the signature and expire, so the false stall would come and go.

**Cost.** A signer with a larger `confirmation_depth` than the others reports a real fork of its sources only once that has the difference in work too.

**Test.** `source_on_an_orphaned_branch_is_a_deep_fork_only_if_it_outweighs_the_confirmations`.
