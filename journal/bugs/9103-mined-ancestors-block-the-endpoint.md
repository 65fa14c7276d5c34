# 9103: thousands of mined ancestors block the endpoint for minutes

**Found by** the model tester of the payment endpoint, on real processes.

**Symptom.** Four payments each had 1,500 ancestors in one uncommitted block. They took all threads of the endpoint, and an unrelated payment got no reply within 20 s.

**Cause.** Each ancestor took a lookup and a `getrawtransaction`, for which the full node reads the whole block.

**Fix.** The sidecar reads a block from its store, and takes all ancestors that it has at once. It asks the full node only for a block that the store lacks, or that exceeds the free memory.

**Test.** `mined_ancestors_are_read_from_the_stored_blocks`.
