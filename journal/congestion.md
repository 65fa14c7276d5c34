# One congestion controller

## Problem

At `168a85a`, 50 honest Bitcoin peers on 60 Mbit/s never finished. The scheduler took its own queueing for slow peers,
duplicated their requests, and made the queue longer. Five separate limits on concurrency then fought over it. The first
40 seeds of `chainsync-sim search` had a median of 0.983 and a worst of 0.229.

The receiver sees no queueing delay behind a fair queue, and no loss. Fifty slow peers on a fast link and fifty fast peers on
a slow link give the same rates. Only changing the number of transfers tells them apart.

## Rejected on paper

| Design | Why not |
| --- | --- |
| Bytes in flight at most rate × (round trip + target) | A 1 MB body from a 1 Mbit/s peer is 8 s in flight with no queue at all, so slow peers would idle. Kept only as an exemption |
| The active peers' peak rates sum to at most twice the total | Peaks go stale when peers slow down. Letting them decay makes the count drift up to all peers |
| A bound on the distance from the head block | It must be as long as the slowest transfer, and then allows gaps that long |
| Stop reading from less urgent sockets | Servers have write deadlines, and kernel buffers hold megabytes |

## Controllers tried

Each row adds to the one before. Tight efficiency in the simulator on seeds 0 to 199 (row 1: 0 to 149). Most rows bundle several
changes, which were not measured separately. From row 2 on, bodies can be divided into pieces, and partial transfers count as redundant.

| | Change | Worst | p10 | Median | Below 0.90 | Redundant above 0.05 | Longest gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Twice the fewest transfers that reached the highest rate; drain to 0.7 when a commit is late | Violation | 0.899 | 0.988 | 15 of 150 | | Over 30 s |
| 2 | An idle peer counts by its last measured share, not by its stale rate. Rates survive a reconnect | 0.314 | 0.905 | 0.988 | 20 | 7 | 22.9 s |
| 3 | Count admitted as well as measured transfers. Hold during slow start. No duplicate of a transfer that has its share | 0.269 | 0.929 | 0.989 | 17 | 4 | 24.7 s |
| 4 | The saturation point expires while there is no delay. No peer gets a run that it would finish after the sync | 0.440 | 0.939 | 0.988 | 15 | 4 | 24.5 s |
| 5 | Ending transfers compete with idle peers. Credit depends on the bottleneck. Small pieces whenever memory is short | 0.334 | 0.933 | 0.988 | 15 | 5 | 28.0 s |
| 6 | Pieces for memory only above six bandwidth-delay products, and then always. Stricter evidence of a full link | 0.492 | 0.932 | 0.988 | 13 | 6 | 22.9 s |
| 7 | The point grows only in proportion to the rate. A dip needs three samples. Pieces above 16 products | 0.701 | 0.938 | 0.988 | 11 | 5 | 12.5 s |

Fresh seeds showed that I had fitted those 200. Row 7, with one fix to the count, had a timeout on seeds 1000 to 2199, a p10 of 0.914
and 104 workloads below 0.90. The worst had causes outside the controller:

| Seed | Cause | Before | After |
| --- | --- | --- | --- |
| 2159, 1205, 1759 | Each slow peer opened a distant body for one piece, until no memory was left to divide the next body. A divisible body is now timed by its first request, and open bodies are finished first | Timeout, 0.20, 0.26 | 0.98 each |
| 2193 | After one failure and a reconnect, a peer was confined to a share of memory smaller than one request | 0.59 | 0.93 |
| 2070, 1242 | A body of unknown length reserved twice the mean; now 1.1 times while memory is short | 0.41, 0.49 | 0.72, 0.70 |
| 28 | 240 single-block requests for each peer; now 944 | 0.81 | 0.95 |
| 20075 | After a step in body size, distant bodies filled the staging quota, and the gap was fetched one body at a time. A quarter now stays free for it | 0.48 | 0.91 |
| 3322 | A drain began again after each recovery, so the link stayed just below full | 0.89 | 0.97 |

The search also drew chains far shorter than its bound when all peers were slow. It now draws those seeds again.
[earlier-figures.md](earlier-figures.md#random-workloads) has the final distribution.

## Constants

Mean tight efficiency of 58 workloads below 400 Mbit/s with at least 10 peers, one constant at a time. None matters much.

| Change | Mean | Change | Mean |
| --- | --- | --- | --- |
| None | 0.937 | Duplicate budget 1% instead of 2.5% | 0.937 |
| Drain above 8 s instead of 3 s | 0.940 | First drain backoff 10 s instead of 2 s | 0.939 |
| Initial point 8 instead of 3 | 0.940 | Arrival margin 1.4 or 3 instead of 2 | 0.935, 0.936 |
| A probe every 3 s instead of 1 s | 0.934 | Unmeasured peers at 0.15 of a share instead of 0.5 | 0.936 |

The initial point stays at 3 for the progress promise on very slow links. That and the rules below lowered this mean to 0.932.

The budget does matter on real TCP, whose unequal shares look like slow peers. Under kernel shaping at 60 Mbit/s, 2.5% gave 0.935 to 0.956
of plain TCP in six runs, and 1% gave 0.954 to 0.970 in four, with gaps no longer.

## The progress promise

| Case | Failure | Rule now |
| --- | --- | --- |
| 20 fast peers, 150 kB/s, 1 MB bodies | The head run fanned out on a full link. Closed peers reconnected, looked fast and got it again | A full link is remembered, and a peer's last trial survives its connection |
| The same with pieces: 5 of 16 seeds over 30 s | The first piece was in time while the body was not | The gap is estimated from all pieces |
| One honest peer of 30 kB/s among 999 liars: 3 of 6 seeds | Shedding closed the fastest transfers first, which was the honest one. Or it got a distant run while liars used up the fan-out | Shedding spares arriving copies of the head run and far faster peers. A proven peer is exempt from the fan-out limit |
| `quarter-rate` 1099623 | A delivery cleared the honest peer's failures but not its backoff of 51 s | It clears both |
| `signers` 1013376 | Bodies above the commit limit took half of a slow peer's rate from the headers that would raise it | They fill only the round trips between headers |
| Tarpits | They look fastest, so the honest copy was cancelled | The best copy from a peer that has ever delivered stays |

## Wrong guesses

- That draining is free on a full link. Transfers of equal length end together, their successors are in slow start, and the rate dips.
- That pieces always help a small budget. For 13 MB bodies they took 0.44 to 0.92. For 2.6 MB bodies they took 0.75 to 0.49, because
  each body waits for its slowest piece.
- That the delay at which the round trip is measured again could simply double with the credit. An estimate near zero then never
  recovered on a 100 ms path, and seed 20228 timed out with three requests in flight.
- That deliveries should forgive lateness. It let `hold-head` peers regain their rank: 0.977 against 0.987 on three seeds.
- That a slow peer should be measured again with an optimistic rate. Dozens of hopeless peers then held the last blocks of the chain.

## What remains below 0.90

- **A budget near the minimum.** The bound lets the whole budget turn over in each round trip. The node keeps one largest body free, holds
  a body from its request until it is written, and holds a divided body whole.
- **A hundred peers of a few kB/s each.** The bound counts all of them for the whole run, but one block or piece takes such a peer tens of seconds.
- **Kills and churn on slow peers**, which discard partial transfers. That is also most of the redundancy above 0.05 that I traced.
- **Slow start at 200 to 300 ms**, which costs 3 to 4 s after each start and is not in the bound.
