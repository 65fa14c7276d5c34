# 252: at its upgrade, a signer forgets the chain of a source that is down

**Found by** the model tester of the fixes for signers, on real processes. Release 0.3.0 does so at every restart. **Open.**

**Symptom.** A signer had 400 headers of a listed source that was down. After an upgrade, or one flipped bit in the file `signer`, it committed and signed 90 blocks of another source's fork of 390.

**Cause.** Without that file, no source is known to have had the stored headers.

**Fix.** The file has two copies on separate pages, which covers the flipped bit: `signer_record_survives_a_corrupt_or_unreadable_page`.

**What remains.** A store of 0.3.0 is the same whether its headers came from a listed source or a removed one. Counting them against a lighter fork was tried, and [stalled signers](440-restart-misses-a-removed-source.md).

**Expected failure.** `upgrade_keeps_the_chain_of_a_source_that_is_down`.
