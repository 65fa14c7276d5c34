# 263: after an outage, a liar that dialed in won before the first dial

**Found by** the model tester of the whole cluster.

**Symptom.** A node listed only an honest peer. When a network outage ended, an unlisted liar dialed in, and its lighter fork was committed after 0.1 s.

**Cause.** A round of dials started only with the first outbound connection.

**Fix.** A round also starts when the main tip changes after it was overdue by five block intervals, and unchanged for 10 s. That holds for any outage in which the chain
grew, whichever connections survived it. The original script now commits the honest chain.

**Considered and not built.** A round at the first connection of any kind. A member in the node's own site, or its full node, stays connected through an outage and would hide it.

**Cost.** The first commit after an overdue tip waits up to 4 s if a listed address is down.

**Test.** `liar_that_dials_in_after_an_outage_waits_for_a_round_of_dials`.
