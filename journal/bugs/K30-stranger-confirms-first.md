# K30: a stranger could supply and confirm a fork on a node that lists nothing

**Found by** the model that listed the known bugs, from the guarantees.

**Cause.** Such a node must let inbound peers confirm, and those are no challengers. So the first one to deliver won.

**Fix.** Inbound peers have no vote, and a node without voters has no [majority](../majority.md). Each block waits 24 s, in which any peer's heavier chain replaces it.

**Cost.** A hub, a lone miner and an imported store without peers commit above their checkpoints 24 s after each start.

**What remains.** A stranger that is alone for those 24 s wins, as in [218](218-eclipse-with-enough-work.md). Listing one source ends that.

**Test.** `stranger_does_not_win_by_dialing_first_into_a_node_that_lists_nothing`.
