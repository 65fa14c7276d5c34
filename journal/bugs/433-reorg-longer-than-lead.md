# 433: A reorg longer than the lead deadlocks a sidecar

**Found by** two model testers, of the clients and of the core.

**Symptom.** With a lead of 47 MB and a reorg of 60 blocks of 0.95 MB, the sidecar stored 46 blocks of the new branch and stopped. A restart did not help.

**Cause.** The lead counted from the fork point. A full node connects nothing of a branch before its bodies outweigh its own tip.

**Fix.** On another branch, the lead counts from the offered block whose work equals the full node's, and the bodies up to the next one fit whatever the quota.

**Not built.** Rolling the full node back: it would lose its tip for a branch whose bodies may never come.

**Cost.** The disk must hold the new branch up to that block.

**Test.** `full_node_follows_a_reorg_that_exceeds_the_staging_quota`.
`full_node_follows_a_live_reorg_that_exceeds_the_staging_quota` has the reorg arrive while both run.

## The first fix was incomplete

A model tester of that fix put a checkpoint above the fork, and downloads stopped at 138 of 165. The awaited bodies were exempt
from the quota only once every confirmed block was executed, and a checkpoint confirms blocks that the full node has not
connected. Now only those on its chain must be executed.

**Test.** `full_node_follows_a_checkpointed_reorg_that_exceeds_the_staging_quota`.
