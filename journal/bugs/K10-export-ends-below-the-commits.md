# K10: a restored follower's exports ended below its commits

**Found by** a model's review of the project's records. Its quorum needed a signature above its main log.

**Cause.** Only the signatures of the main log counted.

**Fix.** A stored side signature covers the parent of its branch, and the tail gets that branch. An export that still leaves out commits is `INCOMPLETE`, except for those that a signer makes ahead of its quorum.

**Tests.** `follower_exports_the_commits_that_a_signature_outside_its_main_log_completes`. `export_of_a_signer_ends_at_the_block_that_a_quorum_has_signed` now marks its store as a signer's.
