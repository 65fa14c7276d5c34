# 3701: streams took the cores from the ledger

**Found by** the model tester of limits, on real processes.

**Symptom.** With 8 streams on one core, blocks of 32 MB did not commit for 75 s.

**Cause.** Every thread of the parallel stage had a nice value of 10, and about 25 serving threads had 0.

**Fix.** One thread of the stage keeps the node's priority, and the threads that read for clients and peers get the lower one. The longest gap is now 8.7 s.

**Test.** `ledger_has_lasting_threads_and_serving_yields_to_it`.

**Cost.** One thread of the stage competes with socket reads. Reads for clients and peers yield to other processes of the same cgroup.
