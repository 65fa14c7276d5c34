# 3517: `status` for 300 nodes opened 300 connections to the highest one

**Found by** the model tester of the clients.

**Symptom.** The node evicted some of them, and `status` exited with 1.

**Cause.** Every distinct height was requested at once.

**Fix.** At most 16 requests go to one node at a time, on connections that are kept alive. A failed read is repeated once. 300 distinct heights cost 19 round trips.

**Tests.** `highest_node_gets_few_requests_at_once_and_a_failed_one_again`.
