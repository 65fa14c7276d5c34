# 407: a restart during a replay exceeded the staging quota

**Found by** the model testers of the clients and of the store.

**Symptom.** With its engine down, a pruned node stored 941 MB against a quota of 20 MB. With a blocked engine, each restart stored one more quota.

**Cause.** Two. Until the executor attaches, its height is taken as the committed one, so the rest of the recorded backfill was
background work, which no quota limits. And once it had attached, the window did not know the part of the backfill that an earlier process had stored.

**Fix.** Without an executor, the node fetches only what the retention requires; the rest is kept, but not extended. With one, the window
first counts the stored part from the index, a bounded step at a time, and then queues more.

**Cost.** A backfill for a raised `retain_blocks` that lies behind an unfinished replay waits for the executor.

**Test.** `restarts_during_a_replay_fetch_no_more_than_the_staging_quota`.
