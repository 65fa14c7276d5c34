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

## Reduced to a limit and a share

Everything above describes `0248ade`. Its controller had 20 fields and four modes, and `is_saturated` was read in 26 places. Once
gaps of a few seconds were acceptable, I switched each rule off by itself. The workloads are those below 600 Mbit/s (`operator`:
1.5 Gbit/s) among seeds 5000 to 5199: 89 `single`, 89 `hostile` and 52 `operator`. The figures are the change in mean tight efficiency,
in thousandths, with each workload's change capped at 0.1. One unlucky seed moves them by about 1.

| Change | `single` | `hostile` | `operator` |
| --- | --- | --- | --- |
| No earlier drain on a full link | -0.6 | -0.4 | +0.5 |
| No limit below a delay of 1 s | -0.1 | 0.0 | +0.3 |
| No limit below 2 s (kept; the medians rise by 0.003, 0.002 and 0) | +0.6 | +0.2 | +0.4 |
| No hold mode | 0.0 | -2.7 | 0.0 |
| No recovery after a drain | -0.3 | -3.1 | -0.3 |
| No critical mode | 0.0 | -0.3 | 0.0 |
| No exemption for a dominant transfer | +0.1 | +0.9 | -0.1 |
| No count of admitted transfers | -0.4 | -1.2 | +0.1 |
| A fixed sample time | +2.4 | -1.3 | +0.3 |
| No comparison of narrow and wide samples | +0.7 | -0.3 | +0.4 |
| No probes of idle peers | +1.0 | -2.0 | +0.5 |
| The new controller without those modes and counts, against the old | +1.7 | -0.8 | +1.0 |
| The same with hold, recovery and backoff reset added back, against it | +0.6 | +0.5 | +0.2 |

So hold and recovery had only repaired the limit's own damage at short delays. The special cases for short memory were worth 0.012 on 45
workloads with budgets under 200 MB, and went too, except for the lower credit. Reserving 1.1 times the mean always, instead of only while
memory was short, took `small_budget_bitcoin` from 0.84 to 0.94. `single` seed 5119 (47 MB at 2 Gbit/s) fell from 0.99 to 0.84.

Wrong guesses:

- That one sample can set the saturation point. A first sample that counted 3.8 of 6 window-limited peers marked the link as full for
  good, which suppressed subflows. Transfers now count by their share of the bytes, and the point falls by half the difference.
- That a drain may go straight to 0.7 of the point. That costs 30% of the rate whenever the point is right. It now lowers the current count.
- That pulsing liars (0.7 s on, 0.7 s off) should lose rank when their rate collapses. The mean of 18 such workloads was 0.974 with a penalty of 0 or 1 s, and 0.975 with 3 s.

## A step in body length

Headers without lengths made Bitcoin's `step` chains the worst `operator` seeds. Each peer had 944 requests when the bodies became
3,000 times longer. Seeds 5088, 5113, 5119 and 5018:

| Rule | Efficiency |
| --- | --- |
| Before | 0.747, 0.872, 0.927, 0.961 |
| No blame for a lost race at the usual rate; a deep queue that cannot be cancelled is closed | 0.992, 0.860, 0.886, 0.982 |
| Also: short bodies that liars held back keep their neighbors' length; a queue is deep at a quarter of the quota | 0.988, 0.986, 0.971, 0.982 |

## A pause of the disk

Removing the limit on unwritten bodies was rejected on paper: a steadily slower disk would then hold the whole budget for no gain, and
displace the cache and serving. Lifting it only during the pause would idle the link while the disk catches up. So the limit follows
the queue while the disk writes below a tenth of the download rate, and decays over 20 s.

The first threshold was a half, which cost a third of the rate at 25 Gbit/s, close to the disk's limit. Runs that reached the 2 GB budget stayed
slow, with the disk as their bottleneck. The likely cycle: a full budget evicts the executor's cache, reading back halves the write rate, and that
counts as a further pause. A trial of subflows fills the budget too. `link_25gbit.toml` cut to 70,000 blocks, alternating runs on 32 cores:

| Version | Efficiency |
| --- | --- |
| `0248ade` | 0.915, 0.949, 0.942 |
| Threshold of a half, and trials regardless of memory | 0.554, 0.627, 0.650 |
| No allowance for pauses | 0.734, 0.888, 0.881 |
| No subflows | 0.663, 0.974, 0.583 |
| Neither | 0.952, 0.957, 0.820 |
| `0248ade`, on another machine | 0.806, 0.959, 0.810 |
| A tenth, and trials within the free budget (`bd5b152`), on that machine | 0.795, 0.957, 0.951 |

Both versions can still fall behind for 5 to 15 s. Pausing requests while the executor reads back was not tried.

The short scenario flattered that fix. On the whole `link_25gbit.toml`, seeds 7001 to 7003, `0248ade` reached 0.968, 0.976 and 0.982 with
1.4 GB of RSS, and `d2b01b4` 0.735, 0.596 and 0.936 with 1.8 to 2.0 GB. So the budget still filled; [cache.md](cache.md#reading-back-at-the-disks-limit) has the cause and the fix. At 10 Gbit/s
the new code is faster (0.989 to 0.991 against 0.985 to 0.988), and takes 0.95 to 0.96 CPU s/GB against 0.82 to 0.87.
