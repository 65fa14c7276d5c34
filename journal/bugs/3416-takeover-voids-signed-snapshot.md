# 3416: a node without signers evicted the signed snapshot

**Found by** the model tester of the operator's tools. The follower's exports then printed `OK` for a mirror that did not restore it.

**Cause.** Snapshots were evicted by height alone.

**Fix.** The highest signed snapshot stays listed, and so does the highest that the exporter trusts.

**Cost.** A mirror may have four snapshots after an `OK`, and a pruned one up to 16 while its exports are killed or incomplete.

**Tests.** `snapshots_of_a_node_without_signers_do_not_replace_the_signed_one`.
