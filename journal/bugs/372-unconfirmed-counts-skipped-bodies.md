# 372: `/unconfirmed` counted bodies that only the executor had

**Found by** the model tester of clients and connectors, on real processes. Release 0.3.0 has it too.

**Symptom.** With an engine ahead of a new node, `/unconfirmed` and its events gave a `downloaded_height` of 200 while 50 bodies were stored.

**Cause.** The fix of [105](105-commits-without-bodies.md) corrected that height only in the status and the metrics.

**Fix.** All three use `get_stored_height`. The other readers feed the full node, which has the skipped blocks.

**Test.** `bodies_that_only_the_engine_has_do_not_count_as_downloaded`.
