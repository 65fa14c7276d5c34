# Upload pacing

**Problem.** On a link of 20 Mbit/s down and 1 Mbit/s up with a queue of 1 s, three clients cut an archive's own download to a fifth. Its acknowledgements and
requests waited behind its uploads, and `bottleneck` said `peers`.

**Decision.** The kernel's round trips on the connections that await replies control the existing upload limit. A round trip also includes the downlink's queue, which the node's
own download fills. A controller that only follows the delay would then stop all uploads, and a fleet needs those. So the pacer halves the rate at most, and takes what remains for another queue's delay.

Real processes in network namespaces, with CUBIC and `tbf`, for 45 s each:

| Version | Part of the downlink used | Cause |
| --- | --- | --- |
| 0.4.0 | 0.28 | |
| The uplink's rate is the peak of the acknowledged rate | 0.22 | The acknowledgement that follows a repaired loss doubled the peak, so half of it still filled the uplink |
| The mean of three periods, with selectively acknowledged bytes | 0.53, 0.64, 0.93 | The downlink's 120 ms remained, and ended the limit |
| The limit stays if it removed half of the delay; threshold 150 ms | 0.84, 0.86, 0.89 | |

The three clients got 9 to 12 blocks in that minute, and 20 from 0.4.0. `bottleneck` was `peers` in 9 to 11% of the samples, and in 94% before.

The kernel's mean round trip lags by many seconds on a connection that sends only requests, so the sampler removes the part of earlier acknowledgements.

**Cost.** In a model, a downlink that queues 2 s costs uploads 11%, because the pacer tests its cause again every minute or two. A node that downloads nothing is not paced. The simulator does not run the pacer.

**The bottleneck.** `uplink` was reported for 12 undelayed periods after the last delayed one, but the limit needed about 15 to reach the uplink's rate again. So 6 to 16% of the samples said `peers`.
It is now reported while uploads use half of the limit, and three runs had no such sample among 537.
