# A removal timed out while the node made it durable

**Found by** the tests under load: `removal_ends_the_stall_of_a_running_node` failed once, at the command's timeout. That run was not reproduced, so a slow sync is only its likely cause.

**Symptom.** `chain-records remove` and `invalid-blocks clear` said "check that the node runs", although a node that gets the request applies it.

**Cause.** Both waited 5 s. The node replies after the commit in progress and the next one, and itself reports no stall before 8 s.

**Fix.** They wait 30 s.

**Test.** `removals_wait_for_a_slow_sync`, which fails without the fix.

**Cost.** Against a frozen node, these commands fail 25 s later.
