# 408: a Bitcoin replay fetched one block at a time

**Found by** the model testers of the clients and of the store.

**Symptom.** An engine lost its state while the staging quota was full. The replay ran at 4 blocks a second, against 274 with an empty quota.

**Cause.** Where headers have no body lengths, the window's room is the quota minus all written bytes. That included the staged new
blocks, which nothing consumes until the replay ends, so only the head block was admitted.

**Fix.** During a replay of pruned blocks, the bytes above it do not count. The native chain already worked so, and the docs already said that a replay needs one more quota.

**Cost.** That quota on disk.

**Test.** `replay_fills_the_staging_quota_beside_the_staged_new_blocks`.
