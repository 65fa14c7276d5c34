# 3502: `fleet rewind` undid the commits of a node on the right chain

**Found by** the model tester of the clients.

**Symptom.** A pruned node whose headers ended two blocks below the checkpoint went from height 113 to 40, and its executor restarted from genesis.

**Cause.** A missing header counted as a different one. So did a different header above the commits, which a stale tip explains. A node without commits above `--height` also lost those that it made between the order and its stop.

**Fix.** Commits are undone only if the checkpoint differs from a committed block, or belongs to a recorded chain that lacks one. Any other node with later commits refuses, and names the height of a checkpoint that it can compare.
A node without later commits keeps every commit that does not contradict the checkpoint (`keeps_commits` in `orders.toml`). The repeated order then judges those.

**Cost.** A checkpoint above a diverged node's commits no longer rewinds it. Carrying the hash at `--height` + 1 in the order would avoid that, but nodes of 0.5.0 refuse unknown fields.

**Test.** `rewind_keeps_commits_that_are_not_proven_wrong`, `restart_for_a_rewind_keeps_commits_that_followed_the_order`.
