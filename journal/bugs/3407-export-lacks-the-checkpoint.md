# 3407: `export` printed `OK` without the checkpoint that the restore needs

**Found by** the model tester of the operator's tools. A node behind the mirror printed its own block. A follower relied on an ordered checkpoint, which a restore lacks.

**Cause.** The printed block was the node's, and only without signers.

**Fix.** The checkpoint is that of the mirror's tip, or none. The verdict must hold for the config's anchor with and without the orders.

**Cost.** A node behind the mirror exits with 3, unless signatures or its anchor cover the tip.

**Tests.** `export_prints_the_checkpoint_that_only_an_order_has_and_none_behind_the_mirror`.
