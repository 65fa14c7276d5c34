# 337: the invalid mark of another branch stalled a node at the tip

**Found by** a model that read the code for heights without their hashes. A test of the core confirmed it.

**Symptom.** A node whose peers were all inbound stalled with `invalid_block` whenever its tip was one below the height of any marked block.

**Cause.** A mark has a height and a hash, but no parent. The report took every mark at the next height for a child of the tip, unless an outbound peer's chain ended at the tip.

**Fix.** An inbound peer whose chain ends at the tip counts too, unless some peer's chain was refused right above that tip, which proves that the mark is its child.

**Test.** `invalid_mark_of_another_branch_does_not_stall_a_node_whose_peers_are_inbound` in the core's adversary tests.
