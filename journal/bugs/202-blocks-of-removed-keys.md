# 202: a follower committed the blocks of removed keys

**Found by** the model testers of the signers and of the operator's tools.

**Symptom.** A follower with a blocked executor staged a branch that two leaked keys had signed. After a reload had replaced those
keys, it committed 200 blocks of that branch, with `committed_height` above `signed_height`.

**Cause.** That of [201](201-staged-blocks-were-irreversible.md): the released height was the floor of the commit limit.

**Fix.** A follower's limit is the highest of its committed, checkpointed and signed heights, in every pass. Released blocks above it
are neither granted nor committed, and the executor is restarted to withdraw them.

**Cost.** A key rotation that leaves no quorum for released blocks restarts the executor once, which replays what it had not persisted.

**Tests.** `follower_commits_no_released_block_of_a_key_that_a_reload_removed`, and the same for a key that was removed before the start.
