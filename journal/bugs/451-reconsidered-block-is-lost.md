# 451: A follower reconsiders a block that its full node has lost

**Found by** the model tester of the clients and connectors. The first fix of bug 320 caused it.

**Symptom.** After two rollbacks and `kill -9` of `litecoind`, `reconsiderblock` failed with "Block not found" every 0.75 s, and nothing was committed.

**Cause.** The sidecar remembered the highest block that it had rolled back. The full node had not flushed that block.

**Fix.** Nothing is remembered. The sidecar asks the full node for the highest offered header that it has.

**Test.** `mark_is_cleared_although_a_crash_has_lost_the_blocks_above_it`.
