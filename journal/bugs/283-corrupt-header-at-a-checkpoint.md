# 283: a corrupt header at a checkpoint cut the log and forgot its work

**Found by** the model fixer of bug 281, by reading every cut of the main log.

**Symptom.** A node had 3,000 uncommitted headers, and the one at its checkpoint was zeroed. At the next start it committed a lighter fork up to 2,895.

**Cause.** A start or a reload cuts the log below a checkpoint that it does not match. A corrupt or stale record counted as a mismatch, so no work was kept.

**Fix.** The work is kept as in [269](269-cut-after-corruption-forgets-the-work.md), unless the links from the tip prove that the stored chain has another block there.

**Cost.** A checkpoint that excludes the stored chain costs one read of the headers above it. If one of those is corrupt, the stall asks for a higher checkpoint.

**Tests.** `corrupt_header_at_a_checkpoint_keeps_the_work_of_the_removed_headers` and `checkpoint_excludes_the_stored_chain_only_if_its_header_is_not_stale`.
