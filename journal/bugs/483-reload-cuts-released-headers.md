# 483: a reload made a signer cut released headers, and panic

**Found by** the model tester of the core, on real processes. No release has it.

**Symptom.** A reload removed a source beside a lagging one, or replaced a key while the source lagged. The signer exited with a panic.

**Cause.** A signer cuts the headers that no listed source has had. That cut spared the committed blocks, but not those that were released to the executor.

**Fix.** It waits until the release has fallen to the source's tip, as a reorg does, or until the source has caught up. Every other cut of the main log already checks the release or withdraws it.

**Test.** `removal_of_a_source_beside_a_lagging_one_cuts_no_released_header`.
