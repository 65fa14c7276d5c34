# 8205, 8206: a synced node did not look for the missing voters

**Found by** the model tester of the fixes, on real processes.

**Symptom.** While a lighter fork waited for a majority, the node redialed a returning honest peer only after its backoff of up to 15 s (8205). It dialed none of 32 honest peers that had no slot (8206). It then committed the fork.

**Cause.** A hold does not end `synced`, so the demand for peers stayed that of a fresh tip.

**Fix.** Once a node has been synced, 4 s of a wait for a majority count as an overdue tip: it dials every listed address, with a backoff of at most 2 s.

**Cost.** If `confirmation_depth` blocks take less than 24 s and the list never has a majority, the node keeps searching. Remove the dead items, or name the outside peers in `sources`.

**Test.** `majority::absent_voter_is_dialed_urgently_while_a_block_lacks_a_majority` and `majority::voters_without_a_slot_are_dialed_before_a_fork_is_released`.
