# 5106: `/status` showed a refused anchor

**Found by** the model tester of the clients.

**Symptom.** After `NodeHandle::reload` with a checkpoint that contradicts a commit, `anchor_height` was that checkpoint's.

**Cause.** The handle stored the anchor before the coordinator had decided.

**Fix.** Since [2269](2269-reload-mixes-two-configs.md), the driver publishes the anchor once it is accepted.

**Test.** `refused_reload_leaves_the_reported_anchor`.
