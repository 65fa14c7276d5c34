# 5604: a ledger node stalled behind a source that stages few bodies (partly fixed)

**Found by** the model tester of the commit rule, as a regression of [220](220-work-of-invalid-blocks.md).

**Symptom.** The only source was synced at 300, with a `staging_quota` of 8 MB. The node stopped at 244 with `body_unavailable`.

**Cause.** Each commit needs `confirmation_depth` further bodies. The source's undo log held fewer, so it never downloaded them.

**Fix.** A serving node that counts the depth at executed blocks stages those bodies whatever its quota, as it would with a larger undo log. The count is limited to twice the depth.

**What stays open.** A source of 0.5.0, a follower, or one whose executor cannot revert keeps to its quota, which is the promised bound on its disk. The reason now names `staging_quota`.
Committing without the bodies that no peer offers was rejected: a liar would withhold its invalid ones.

**Tests.** `source_with_a_small_undo_log_and_staging_quota_serves_the_confirming_bodies`, and the expected failure `client_commits_all_blocks_of_a_source_that_cannot_revert_and_has_a_small_staging_quota`.
