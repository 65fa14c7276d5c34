# 525: The search for an invalid block takes a poll for each block below it

**Found by** the model tester of the clients and connectors.

**Symptom.** Two invalid forks with 1,000 valid blocks each stopped a sidecar's commits for 66 to 72 s.

**Cause.** The full node returns to the first fork when the second fails. The sidecar then asks about each block from the fork point up, and asked about one in each poll of 50 ms.

**Fix.** While the full node is on another branch, a poll asks for up to 200 ms. The gap in that case is now 11 s.

**Not built.** Bisection. A full node keeps no mark for a block that fails a context-free check, so the answers are not monotonic. The search thus still sends the valid prefix once more, at the speed of `submitblock`.

**Test.** `invalid_block_far_above_the_fork_is_found_while_the_full_node_is_on_another_branch`.
