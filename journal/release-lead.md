# The release lead

**Problem.** Released blocks bind fork choice, so the lead should be [short](bugs/201-staged-blocks-were-irreversible.md), yet cover an engine's
flush or delay. It was a rate estimate times a latency, both taken from the intervals between acknowledgements. That starved three kinds of engine
([438](bugs/438-lead-shrinks-for-rare-acks.md), [493](bugs/493-periodic-acks-starve-the-engine.md), [638](bugs/638-probes-slow-a-flushing-engine.md)).

**Design.** One release at a time is timed until its last block is executed. Two rounds of different sizes give the fixed latency. The lead then
grows or shrinks toward an execution time of 1 s plus that latency, always by a factor of at least 1.5. Every round is thus a measurement, and the rate
estimate and the probes are gone.

| Rejected by reasoning | Why |
| --- | --- |
| The least latency so far as the fixed one | A slow engine that acknowledges its first 64 blocks at once would keep a lead of minutes |
| A lead that converges | At its fixed point all samples are equal, and cannot tell a slow engine from a delayed one |

**Result.** On real processes, an engine that acknowledges each block 3 s after its arrival got 30,000 blocks in 25 s. With 0.4.0 it had not finished after 60 s (one run each).

**Cost.** The lead alternates, up to 1.5 times its target. For a flush of 3 s it covers up to 6 s of execution, where it covered 3 s.
