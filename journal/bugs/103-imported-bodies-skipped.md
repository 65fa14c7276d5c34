# 103: imported bodies were given up for an executor with state

**Found by** the model tester of the clients.

**Symptom.** After `import_blocks` of 100,000 blocks and a start with an executor at the tip, all were committed and none was readable.

**Cause.** A node skips the bodies below an executor that attaches to an empty store. It took a store for empty if nothing was released,
and asked the window, which was not yet filled, what was written. The backfill then waited for peers, which a network's first node lacks.

**Fix.** Before it skips, the node looks up the first body that it must keep in the index. If an earlier process left it there, nothing
is skipped: the bodies are [read, verified](113-unread-bodies-committed.md) and committed in order.

**Not done.** The backfill does not adopt bodies that a record has already given up, since the store may have pruned them. A store that
this bug has hit needs a peer with the bodies, or a new import.

**Cost.** The executor gets new blocks only after those bodies have been read.

**Test.** `imported_bodies_are_kept_below_an_executor_with_state`.
