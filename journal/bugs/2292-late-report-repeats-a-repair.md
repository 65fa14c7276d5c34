# 2292: a late report repeats a repair

**Found by** three tests that expect exactly one repair, under load.

**Symptom.** A node fetches a corrupt body twice, and counts two repairs.

**Cause.** A report named only a height. It could be read before the repair and arrive after it. It could also arrive just before the repair's write, and be queued just after it.

**Wrong fix.** The tests accepted any number of repairs. They are strict again.

**Fix.** A report names the location that was read. The driver thread, which publishes the repairs, drops it if the index has another location. The coordinator ignores a report for a height that it is fetching.
A failed read of the executor is always passed on, because the executor waits for the grant that follows.

**Tests.** `report_that_arrives_after_its_repair_causes_no_second_one` and `report_in_the_last_step_of_a_repair_causes_no_second_one`.
