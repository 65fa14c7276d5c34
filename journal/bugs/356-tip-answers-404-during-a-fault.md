# 356: the reported tip answered 404 during `disk_error`

**Found by** a model tester, as a lead.

**Symptom.** `/unconfirmed` named a block that `/unconfirmed/headers` did not have.

**Cause.** The status keeps its last heights during a fault, while the failed store hides the headers that were not durable.

**Fix.** A failed store answers 503 for an uncommitted block that it lacks.

**Tests.** `failed_store_calls_no_uncommitted_block_absent`. It reads above the tip, and does not reproduce the race itself.
