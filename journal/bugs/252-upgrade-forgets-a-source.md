# 252: at its upgrade, a signer forgot the chain of a source that was down

**Found by** the model tester of the fixes for signers, on real processes. Release 0.3.0 does so at every restart.

**Symptom.** A signer had 400 headers of a listed source that was down. After an upgrade, or one flipped bit in the file `signer`, it committed and signed 90 blocks of another source's fork of 390.

**Cause.** Without that file, no source is known to have had the stored headers. A store of 0.3.0 is the same whether they came from a listed source or a removed one.

**Fix.** The file has two copies on separate pages, which covers the flipped bit. If no stored tip has the main tip's work at a start, the signer stores the main tip as that of an unknown source.
Like any source's tip, it keeps the work rule from committing a lighter fork, and such a fork does not replace the stored headers. Unlike the others it is no candidate,
because a removed source or another role may have written it. It ends like the others, or once every listed address has proven a chain that conflicts with it.
That last rule keeps [bug 440](440-restart-misses-a-removed-source.md) fixed. A source that only lags does not end it, since that may be the honest one after a wipe.

**Considered and not built.** Attributing the stored chain to every listed source. That makes it a candidate, so the headers that a liar gave a node without a key would confirm blocks
after its promotion. Lighter claims would also never be verified, so no source could disown it.

**Cost.** If the stored chain is a removed liar's and outweighs the honest one, the signer stalls with `header_unavailable` while any listed address is down, or if discovery is on.
The remedies are that address's return or removal, a checkpoint above the fork, or a quorum's signature there. The file's format is unchanged: the tip has the id 0.

**Limits.** If every source proves a lighter fork after the upgrade, the signer follows it, as a new signer with those sources would.

**Tests.** `upgrade_keeps_the_chain_of_a_source_that_is_down` was the expected failure. `chain_of_an_upgraded_store_outlives_a_restart_and_a_source_that_lags` and
`chain_of_an_upgraded_store_counts_until_it_is_outweighed_excluded_or_left_by_all_sources` cover the stall and its five remedies, and
`signer_record_survives_a_corrupt_or_unreadable_page` the two copies.
On real processes, a store of 0.3.0 had 90 forged blocks committed before. With the fix the signer stalled, and resumed about a second after the source's return or removal.
