# 638: probes slowed an engine that flushes after each grant

**Found by** the model tester of the fix of bug [493](493-periodic-acks-starve-the-engine.md), which caused it. No release has it.

**Symptom.** An engine with 10 ms per block and a flush of 3 s executed 1,551 blocks in 60 s, instead of 2,362.

**Cause.** A probe followed whenever the fixed latency was under three quarters of the interval. At the right lead it is half, so the probes never ended.

**Fix.** A probe needs a fixed latency of at most 0.5 s.

**Failed attempt.** With a limit of 1 s, engines with a flush of 0.6 to 0.9 s were still probed, and lost 10 to 19% of their throughput.

**Cost.** None is known.

**Test.** `executor_that_flushes_after_each_grant_spends_most_of_its_time_executing`. [Timed rounds](../release-lead.md) have since replaced the probes.
