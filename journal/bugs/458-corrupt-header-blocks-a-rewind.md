# 458: a corrupt header of a fork blocked the rewind (partly fixed)

**Found by** a model tester, as a lead.

**Symptom.** No peer had the corrupt headers of an abandoned fork, and `rewind` failed with a bare error.

**Cause.** The new committed header must be intact and, since the fix of bug 107, linked to the commit record.

**Fix.** Genesis needs no proof, so a rewind to it always works. A configured checkpoint from the new height up to below the corrupt header
is a proof too, if the stored links lead down from it. The error names both.

**Cost.** After a rewind to genesis, the node fetches all headers again, and the built-in executor replays the chain.

**Tests.** `corrupt_header_that_no_peer_has_leaves_a_rewind_to_genesis`, `checkpoint_proves_a_rewind_below_a_corrupt_header`.

**Still open.** Without such a checkpoint the rewind is refused, which 0.3.0 allowed. No fix exists inside the store. Take one store
whose records below a torn one are those that it committed, and one in which lost writes left a replaced branch there. Each is a
linked chain from genesis with matching keys and index tags, and the only hash that tells them apart was in the torn record. A rewind that
accepts the first commits a replaced block in the second (bug 250). The expected failure is `rewind_removes_a_corrupt_committed_header`.
