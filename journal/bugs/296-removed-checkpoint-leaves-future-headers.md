# 296: headers stayed exempt from the clock after their checkpoint was removed

**Found by** the model tester of the attempt at [621](621-slow-clock-stops-checkpointed-commits.md), which caused it. No release has it.

**Symptom.** An anchor had a wrong checkpoint above the honest tip, and a liar served a heavier fork that was dated ten minutes ahead. A reload removed the checkpoint,
and the node committed 16 blocks of the fork.

**Cause.** The exemption was decided when a header was linked, and never revoked.

**Fix.** The exemption is removed.

**Considered and not built.** Dropping all spools at such a reload. They may hold the only proof of the heaviest chain.

**Test.** `headers_below_a_removed_checkpoint_wait_for_the_clock`.
