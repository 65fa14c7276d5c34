# 464: Paced clients take the serving memory of the full node

**Found by** the model tester of the clients and connectors. The fix of bug 454 missed it.

**Symptom.** With `upload_rate` set and 20 clients, a sidecar with a budget of 32 MB had commit gaps of 32 and 67 s.

**Cause.** The full node skipped the turns of the upload limit, but its replies still needed the serving quota. Each paced reply holds its part of that for minutes.

**Fix.** The next reply to the full node is not charged to that quota. It still counts against the memory budget, and read-ahead still uses the shared quota.

**Cost.** Serving can hold one more body.

**Test.** `paced_clients_do_not_take_the_serving_memory_of_the_full_node`.
