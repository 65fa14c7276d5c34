# 230: after a restart, a signer dropped its heavier chain and committed a lighter fork

**Found by** a model tester of the core, on real processes.

**Symptom.** A signer had 1,000 honest headers, and its honest source was down. After a restart, or a reload that replaced a key, it committed 700 blocks of a
lying source's fork of 800. A source with 99 blocks less work also caused a `deep_fork`.

**Cause.** Stored headers are no candidate until a source confirms them, because another role may have written them. They also did not count against a
rival. A change of the keys started that confirmation again.

**Fix.** A change of the keys keeps the confirmation. After a start, a source's chain that is lighter than the stored one counts only up to their fork, and the stall says
that the heavier chain is missing. That does not apply if the stored headers may be from a peer that is no source.

The first version could not see a source or a role that had changed while the node was stopped, so such a signer stalled. A Bloom filter of the sources in the commit
record [missed removals](440-restart-misses-a-removed-source.md). It now has [the sources that had the best header](236-removal-of-an-unrelated-source.md).

**Cost.** 12 bytes in the commit record, in what was padding. A store of an older release lacks them, so its first start is not protected.

**Tests.** `stored_headers_of_a_signer_count_against_a_lighter_source_after_a_restart_or_a_key_change` and
`signer_that_restarts_with_another_role_or_without_a_source_follows_its_lighter_source`, in the core's adversary tests.
