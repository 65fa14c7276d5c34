# 344: a node was `synced` between a header repair and that of its bodies

**Found by** a model tester, as a lead from the code.

**Symptom.** After the repair of a replaced branch ([107](107-stale-header-records.md)), the node was `synced` while reads of 100 committed
bodies failed.

**Cause.** The inventory had passed before the repair, when the stale index agreed with the stale keys. Only the slow scan found the
bodies.

**Fix.** Each repair of the main log starts a new inventory, before the next status is published.

**Tests.** `node_is_not_synced_between_a_header_repair_and_that_of_its_bodies`.
