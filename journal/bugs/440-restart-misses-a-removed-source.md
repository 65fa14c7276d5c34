# 440: a restart missed the removal of a lying source

**Found by** a model tester of the fixes for signed fleets, on real processes.

**Symptom.** The signer stayed in `header_unavailable` for the removed source's chain, if 0.3.0 had written the store or the Bloom filter collided.

**Cause.** My fix of bug 230 stored a 64-bit Bloom filter of all sources, and read an absent one as "nothing was removed". The tester computed
a collision in 3% of removals with 8 sources.

**Fix.** The record has [32-bit hashes of the sources that had the best header](236-removal-of-an-unrelated-source.md). Without any, as in an older store,
the stored headers count for nothing until a source confirms them, as in 0.3.0.

**Cost.** Bug 230 was not prevented at the first start after the upgrade, until the fix of [bug 252](252-upgrade-forgets-a-source.md).

**Test.** `signer_that_restarts_with_another_role_or_without_a_source_follows_its_lighter_source` in the core's adversary tests covers a removal and a record
without hashes. `upgrade_that_also_removes_a_source_follows_the_lighter_one` covers a signer's record of 0.3.0. The filter that could collide no longer exists.
Both fail if the stored headers keep counting after every listed source has left them.
