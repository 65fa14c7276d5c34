# 5002: a restart forgot the verified chain that was ahead of a slow clock

**Found by** the model tester of the core, and by the model fixer of the hold in the simulator.

**Symptom.** A node with a slow clock verified the honest chain, restarted with the right time while its peer was down, and committed a lighter fork.

**Cause.** Headers ahead of the clock that only continued the best chain got no record, since they disputed nothing yet.

**Fix.** Each anchored tip with such headers gets a record. It stops no commit while the tree has that chain.

**Cost.** If a miner dates an extension of the tip far ahead, and the node restarts before the honest chain outweighs it, the node stalls with `header_unavailable` until then (703). That used to start one honest block later.

**Test.** `chain_ahead_of_the_clock_outlasts_a_restart`. `future_work_counts_against_a_lighter_rival_even_if_discarded_or_its_peer_has_left` expects the further record.
