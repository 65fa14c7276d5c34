# 242: new keys signed a chain that the sources had abandoned

**Found by** the model tester of the operator's tools, on real processes. Release 0.3.0 has it too.

**Symptom.** The signers' sources had left the signed chain. The operator replaced the keys, as the `deep_fork` stall advises. Each new key signed the abandoned block,
and all four nodes committed it again after their rewind.

**Cause.** That stall was computed in each pass from the signed block and the pins of connected sources. A change of the keys removes both.

**Fix.** The fork is kept until a connected source has the signed block, or the main log has as much work. After a rewind with new keys, it becomes an ordinary deep fork.

**Cost.** The stall no longer ends when the forked source disconnects, only when a source on the signed chain connects.

**Test.** `fork_of_the_sources_outlives_an_outage_a_restart_and_a_key_replacement`. In the original case, no new key signs and no node commits the fork again.
