# 433: A reorg longer than the lead deadlocks a sidecar

**Found by** two model testers, of the clients and of the core.

**Symptom.** With a lead of 47 MB and a reorg of 60 blocks of 0.95 MB, the sidecar stored 46 blocks of the new branch and stopped. A restart did not help.

**Cause.** The lead counted from the fork point. A full node connects nothing of a branch before its bodies outweigh its own tip.

**Fix.** On another branch, the lead counts from the offered block whose work equals the full node's, and the bodies up to the next one fit whatever the quota.

**Not built.** Rolling the full node back: it would lose its tip for a branch whose bodies may never come.

**Cost.** The disk must hold the new branch up to that block.

**Test.** `full_node_follows_a_reorg_that_exceeds_the_staging_quota`.
