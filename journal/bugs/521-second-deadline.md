# 521: the second deadline after a voided proof exceeds 30 s (open)

**Found by** the simulator, in seeds 70180 of `compound` and 64000415 of `slowest`. It was not run on real processes.

**Symptom.** A block fails execution late in a gap, and takes a challenger's discarded headers with it. Other claims then hold commits beyond 30 s.

**Cause.** A proof that the node itself voids sets a new deadline for all challengers. An address may hold under it until it has been charged 16 s.

**Not fixed, and not attempted.** Without a new deadline the voided proof, which may be the honest one, loses to a lighter fork. A deadline for only the voided peers would
exclude unrelated claims, but not a liar whose own headers were dropped. A liar can arrange that in advance: it serves the invalid chain, or fills the spool quota. Its new proof then
starts like the honest one that was voided with it. So such a deadline would only make the test pass. The gap of [523](523-contest-and-rejection-add-up.md) had another cause.

**Test.** `voided_proof_gives_a_bare_claim_no_time_beyond_the_gap`, an expected failure. It sets the new deadline by clearing the invalid blocks.
