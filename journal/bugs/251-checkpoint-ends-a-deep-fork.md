# 251: a checkpoint that ends a deep fork releases a lighter fork

**Found by** the model that fixed body scheduling, in seed 64010073 of the simulator's `slowest` profile. It was not run on real processes.

**Symptom.** A heavier, invalid branch forked below the commits, so the node stopped fetching the honest proof. A checkpoint excluded that branch 20 s later, and a lighter fork was released at once.

**Cause.** A new anchor set a new deadline only if it changed the main log. A deep fork is the best chain, but never enters that log.

**Fix.** It sets one whenever it changes the best chain.

**Test.** `checkpoint_that_ends_a_deep_fork_sets_a_new_deadline`.
