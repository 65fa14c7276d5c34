# 458: a corrupt header of a fork blocked the rewind (partly fixed)

**Found by** a model tester, as a lead.

**Symptom.** No peer had the corrupt headers of an abandoned fork, and `rewind` failed with a bare error.

**Cause.** The new committed header must be intact and, since the fix of bug 107, linked to the commit record.

**Fix.** Genesis needs no proof, so a rewind to it always works, and the error says so.

**Cost.** The node fetches all headers again, and the built-in executor replays the chain.

**Tests.** `corrupt_header_that_no_peer_has_leaves_a_rewind_to_genesis`.

**Still open.** A rewind to any other height below that header is refused, which 0.3.0 allowed. The same files could be a stale range
below a torn record, and the rewind would then commit a replaced block (bug 250). The expected failure is `rewind_removes_a_corrupt_committed_header`.
