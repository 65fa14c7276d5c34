# 493: an engine that acknowledged about every 2 s got few blocks

**Found by** a model tester of the operator's tools, on real processes. It is a gap of the fix of [438](438-lead-shrinks-for-rare-acks.md). No release has it.

**Symptom.** An engine that executes at once and acknowledges at a periodic flush had 2,392 of 30,000 blocks after 60 s. 0.3.0 needs 5 s.

**Cause.** Without a known fixed latency, the lead is 2 s of the measured rate. At an interval of 2 s that is the same count again, so no two samples differed enough to show the latency.

**First fix.** After two similar samples of over 1.5 s that show at most 1 s of fixed latency ([638](638-probes-slow-a-flushing-engine.md)), one lead covers only 1 s. Probing downward releases no more blocks to an engine that is really slow.

**Cost.** A slow engine that acknowledges whole grants gets every third one at half the size.

**What remained.** An engine that acknowledges each block separately, 3 s after its arrival, had 423 blocks after 60 s, against 504 before the fix. With 1 s it needs 30 s for all. The intervals
between its acknowledgements do not show its latency.

**Fix.** [Timed rounds](../release-lead.md) replace the estimate and its probes.

**Tests.** `lead_grows_for_an_executor_that_acknowledges_about_every_two_seconds` and `lead_grows_for_an_executor_that_acknowledges_each_block_after_a_fixed_delay`.
