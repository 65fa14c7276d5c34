# 355: A rollback acts on a stale offer

**Found by** the model tester of the clients and connectors. Release 0.3.0 has it too.

**Symptom.** The full node was one block ahead of the quorum. During one slow RPC reply, the quorum adopted and signed that block. The follower then invalidated it, and recovered after 12 s.

**Cause.** The poll checked only that the tip which it had read at its start was still in the main log.

**Fix.** It reads the offer again directly before `invalidateblock`.

**Limit.** The quorum can still adopt the block while that call itself is in transit. The next probe then clears the mark.

**Test.** `block_that_the_quorum_adopts_during_a_slow_call_is_not_rolled_back`.
