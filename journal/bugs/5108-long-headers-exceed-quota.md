# 5108: a server never answered a full request for long headers

**Found by** the model tester of the clients.

**Symptom.** With headers of 4,000 bytes and an accepted budget of 32 MB, no client got a header.

**Cause.** A reply of 2,000 headers exceeded the serving quota. The minimum budget ignored the length of a header.

**Fix.** The minimum budget is at least 16 such replies, so that the smallest share holds one. The shares have caps, so headers of over 32,000 bytes are refused. The minimum of the built-in chains is unchanged.

**Tests.** `minimum_budget_serves_and_receives_a_full_reply_of_long_headers`.
