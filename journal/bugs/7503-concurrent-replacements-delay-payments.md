# 7503: concurrent replacements delayed other payments

**Found by** the model tester of the clients and connectors, as a lead: with a mempool of 96 MB, 12 replacements delayed plain payments by 10 s.

**Cause.** Each called `savemempool`, and so took one of the endpoint's four threads and one of the full node's.

**Fix.** The endpoint makes one such call at a time, and the next covers all requests that have arrived meanwhile.

**Test.** `replacements_that_arrive_during_a_save_share_the_next`.
