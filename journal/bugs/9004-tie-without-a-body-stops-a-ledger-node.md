# 9004: a tied block without a body stopped the commits of a node with the ledger

**Found by** the model tester of the core, on real processes. Release 0.5.0 does not have it.

**Symptom.** One peer announced a block and went down, and two others had a rival of equal work. The node committed nothing until the next block, and a signed fleet went unready.

**Cause.** With the ledger, a commit needs the bodies up to the tip. Only a sidecar gave up a tied branch whose body does not arrive.

**Fix.** Every node that counts depth at executed blocks does so. The tester's cases now commit after 5 s.

**Test.** `validation::node_that_executes_unconfirmed_blocks_gives_up_a_tied_block_without_a_body`.
