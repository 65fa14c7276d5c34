# Scheduling of body requests

This entry and [assignment.md](assignment.md) describe the scheduler up to `168a85a`. [congestion.md](congestion.md) replaced its limits,
and [duplicates.md](duplicates.md) its hedging.

## Measurements

`tools/benchmark.py --filter 'policy_(main|hold|small)' --policy timeouts_only low_water_refill --seeds 21 22 23` at
`02e76f2`, on an idle 32-core EPYC VM. The variants of a workload ran at the same time, each on its own 1 Gbit/s link.

### Duplicate requests against timeouts alone: duplicates

| Workload | Policy | Efficiency | Longest gap, s | Redundant ratio |
| --- | --- | --- | --- | --- |
| `policy_main` | Duplicates | 0.895, 0.896, 0.894 | 2.6, 3.3, 3.6 | 0.006, 0.001, 0.004 |
| | Timeouts | Unfinished after 120 s: 8, 10, 49 MB/s | 44, 48, 68 | 0.39, 0.22, 0 |
| `policy_small_blocks` | Duplicates | 0.974, 0.975, 0.970 | 0.3, 0.2, 0.2 | 0, 0, 0 |
| | Timeouts | 0.766, 0.764, 0.765 | 6.7, 6.9, 5.6 | 0, 0, 0 |
| `policy_hold_head` | Duplicates | 0.940, 0.934, 0.947 | 1.6, 1.5, 2.1 | 0.003, 0.001, 0.005 |
| | Timeouts | 0.936, 0.943, 0.955 | 2.8, 2.1, 2.7 | 0, 0, 0 |

A timeout detects silence only. A peer that drips 20 kB/s is never silent, and needs 50 s for a 1 MB body. Against
`hold-head` alone I expected a large gain too, but there duplicates only shorten the gaps: staging keeps the link busy
behind the held block.

All nine finished `policy_main` runs of that batch had a gap of 2.2 to 3.9 s, whatever their seed and policy, which
suggests a stall of the shared disk. The rows below are a repeat at `b20da9f` without `timeouts_only`.

### Sliding window against the 4,000/2,000 refill: sliding

| Workload | Policy | Efficiency | Peak RSS, MB |
| --- | --- | --- | --- |
| `policy_small_blocks` | Sliding | 0.974, 0.975, 0.970 | 109, 105, 96 |
| | Refill | 0.818, 0.831, 0.805 | 66, 65, 65 |
| `policy_main` | Sliding | 0.978, 0.981, 0.980 | 298, 277, 275 |
| | Refill | 0.979, 0.982, 0.979 | 279, 313, 263 |
| `policy_hold_head` | Sliding | 0.940, 0.934, 0.947 | 258, 256, 256 |
| | Refill | 0.928, 0.935, 0.953 | 260, 255, 256 |

A count of blocks is the wrong unit. 2,000 bodies of 1 MB last 16 s on this link, and the refill costs nothing. 2,000
bodies of 10 kB last 0.16 s, about one round trip, and it costs 16 points.

## A late head block with the honest peer connected

| Seed | Cause | Rule now |
| --- | --- | --- |
| 149898 | Revocation compared free memory with the head's length, and the reservation used its rounded capacity. In between, nothing was revoked and nothing could be reserved | Both use `compute_reservation` |
| 430643 | Requests timed out in a partition and were answered afterwards. The repeated head request waited behind two bodies of 12 s each | A connection is replaced if bodies queued before the head delay it by 4 s, beyond an age of 22 s |
| 327805, 412993, 551946 | The round trip estimate was 0.05-0.08 s on paths of 0.22-0.27 s, and could only fall. The difference counted as transfer time, so the credit stayed below one request and the node fetched four blocks a second | The estimate rises to the minimum of eight samples from an idle connection |
| 598704 | A link experiment ended and the next began 0.1 s later, which closed a fast peer whose first bytes were arriving | Experiments are at least 3 s apart |

Seeds 140765, 473903 and 517603 reported `body_unavailable` too, and I took them for this kind. Their bodies were
staged; a slow liar held the commit limit.

A peer that answers header requests and no body request is never silent, so a head block sent to it was duplicated
only after 2 s. An overdue attempt that later replies have overtaken is now expected to need four times its delay.
With a checkpoint list, the simulator's first commit is at 0.5-0.9 s on eight seeds; it was about 2 s on the one traced.

The staging quota needs no eviction. It is counted in height order, so space for every missing block is set aside
before a later one is requested, and a reorg releases the replaced branch's part. `late_bodies.rs` tests both.

## Idle peers in `peer_limited`

The simulator's efficiency on seeds 101, 102 and 103:

| Variant | Efficiency |
| --- | --- |
| Before (`1c1dc1b`) | 0.919, 0.837, 0.902 |
| Runs that a lagging peer holds are left to it, without the next two rules | 0.912, 0.865, 0.921 |
| All three rules | 0.941, 0.940, 0.943 |
| Without the rule for lagging peers | 0.918, 0.917, 0.919 |
| Without a second request to a peer whose only reply is overdue | 0.938, 0.928, 0.931 |
| Without the farthest runs for a peer that only its record makes late | 0.941, 0.940, 0.943 |

The loss on seed 102 was one withholding peer. When it skipped a body larger than its credit, no later request revealed
the skip, and the timeout added 2 s to its estimates. With `ARRIVAL_MARGIN` that exceeds the 2.3 s which 1,024
candidates cover, so it got one probe a second for tens of seconds. Either of the last two rules ends that; the last
also covers an honest peer after a short partition.

On real processes with the store on tmpfs, the same seeds reach 0.942, 0.937 and 0.937. Two earlier runs of seed 101 reached
0.755 and 0.839, with every peer saturated except during several seconds of slow writes. The later runs first wrote and
deleted 13 GB on tmpfs, because the first touch of a page is slow on this VM, so the two sets are not comparable. The write queue now
absorbs up to 2 s of such a pause within a quarter of the budget. That change was not measured by itself.

What remains:

- The bound counts the two fork peers for the whole chain, and the `bad-header` peer not at all. That peer serves
  62 MB/s unless it is asked for its bad header and banned. On 2 of 12 seeds it is (104, 107), and efficiency is 0.815.
  The other peers can then run at most 4 GB ahead of the fork peers, which limits efficiency to 0.83.
- A `fake-tip` peer gets no bodies for 4-6 s while its claim is open and its header requests time out. That leaves seeds
  105 and 110 at 0.91-0.92. A body probe behind the unanswered header request made it worse (0.896 against 0.910), since
  the measured rate then earned it more header requests. Withholding lookahead from it as well gave 0.916, but 0.931 on seed 101.
  Neither was kept.

My first rule for lagging peers required only an eighth of the total rate. Slow start let two 0.8 MB/s CUBIC flows pass
that test, and their 8 MB bodies were requested too late: gaps of 6 s and redundant ratios of up to 0.15. Each such peer
must now send the largest body in 0.3 s.

## Not improved

Through a TUN delay line with 80 ms and 0.1% loss, run side by side:

| Senders | Version | MB/s | Longest gap, s | Redundant ratio |
| --- | --- | --- | --- | --- |
| CUBIC, 2,000 blocks, 4 seeds | `1c1dc1b` | 29.6-30.4 | 1.8-4.5 | 0.013-0.032 |
| | `bb563e8` | 30.0-31.9 | 1.6-4.4 | 0.016-0.031 |
| BBR, 5,000 blocks, 2 seeds | `1c1dc1b` | 79-83 | 0.8-0.9 | 0.011-0.016 |
| | `aa570f5` | 78-82 | 0.8-2.0 | 0.015-0.018 |

In a logged CUBIC run, most duplicates of large bodies came in the first 3 s, when slow start makes one flow look several times
faster than another. That cost is fixed, so it weighs more in a short run. An 8 MB body takes 10 s on any of these flows, so an error
of 20% in its estimate is a gap of 2 s.

A 64 MiB budget holds six 8 MB bodies, so the rate is that of six peers. A 16 kB header reply cannot show more than
4 MB/s, and each better measurement takes one of the six reservations for seconds. In `small_budget_drip` the fastest peers
are still unknown after 30 s, and efficiency is 0.41-0.47. A probe that needs no reservation would remove this; none was built.

## A fast peer that starts to drip

Its rate estimate decays over seconds, so its reply keeps looking imminent. Only the overdue time made
it late, at half weight, which is after 2 s. On real processes that gave `liars_with_top_score` a gap of
2.49 s. The simulator on seeds 201 to 212:

| Weight of the overdue time | Longest gap there | Six other workloads |
| --- | --- | --- |
| 0.5 | 2.92 s | |
| 1 (chosen) | 1.89 s | The same gaps, and efficiency within 0.001 |

On seeds 201 to 232, `link_1gbit`, `hold_head` and `liars_with_top_score` still have two to four gaps above 2 s each,
at most 3.6 s. Five of the six that I traced are a body of 7 to 8 MB among the first twenty blocks. No peer is measured
yet, and about 40 flows share the link equally, so the body gets 3 MB/s. The next section removes these gaps.

## Large bodies on a full link

The traces showed three causes, often in series: the equal part of the link (2.4 s for 8 MB); a `stall` peer that kept a
large body for 1.2 s, because a duplicate had to beat its estimate by half of a 2.4 s transfer; and a duplicate that went
to another liar and started the 1 s slack again. All figures are from the simulator unless stated. Seeds 301 to 348:

| Rule | `link_1gbit`: longest gap, s | Seeds above 2 s | `liars_with_top_score`: median, longest | Seeds above 2 s |
| --- | --- | --- | --- | --- |
| None | 2.99 | 5 | 1.29, 2.38 | 2 |
| The head run's age counts against the slack | 3.17 | 6 | 0.92, 2.38 | 2 |
| A reply that is 0.3 s late to start is duplicated | 2.57 | 5 | 1.32, 2.38 | 2 |
| Fewer flows while a run is late | 2.54 | 4 | 1.27, 2.44 | 1 |
| All three | 1.30 | 0 | 0.81, 1.37 | 0 |

The flow limit costs throughput where the peers are the limit. I expected a check that the total rate stays above 90% to
prevent that, and it did not. Efficiency with 34 equal peers, no downlink cap and 2,000 blocks, on 12 seeds:

| Condition for the limit | 240 Mbit/s in total | 800 Mbit/s |
| --- | --- | --- |
| No limit | 0.982 | 0.962 |
| Total rate above 90% | 0.937, redundant 0.04 | 0.948 |
| Above 97% | 0.952 | 0.951 |
| Above 90%, at least 5 flows, and a pause of 30 s after the rate fell | 0.981 | 0.953 |
| Above 90%, at least 5 flows, and the senders have been faster before (chosen) | 0.982 | 0.962 |

How much faster, with 40 equal peers and 5 `stall` peers on 1 Gbit/s, bodies of 1.5 MB on average, and 200 seeds:

| Least slowdown | Longest gap, s | Seeds above 2 s |
| --- | --- | --- |
| None of the three rules | 3.86 | 18 |
| 1.15 | 2.17 | 5 |
| 1.15, with peak rates from 20 ms of transfer instead of 100 ms | 1.89 | 0 |
| 1.05 (chosen; it leaves the reported bottleneck alone) | 1.87 | 0, and 1 of the next 200 |
| Not required | 1.48 | 0 |

On real TCP, noise may well exceed 1.05, and the cost of one to two points in a 20 s run would then apply. That
was not measured. Further steps:

- A transfer time that falls from 0.8 s to 0.25 s with the head run's age took the longest `link_1gbit` gap on seeds 301
  to 372 from 2.00 s to 1.54 s. That seed had a `stall` peer and then a `corrupt-body` peer.
- One seed had a redundant ratio of 0.195. An honest 8 MB reply with 0.14 s left was overdue by 2 s, so it did not count
  as arriving and went to 26 idle peers. For the first 4.5 s only its rate counts now. The slowdown of 1.05 hides that
  seed too, so this has no figure of its own.
- In a swarm, duplicating replies that had not started raised the redundant ratio of `nodes_30` from 0.0008 to 0.003. It is
  off there.

Fresh seeds 1001 to 1060, `f03fad9` against `5d4070f`. The simulator counts the wait for the first commit as a gap.

| Workload | Longest gap, s | Seeds above 2 s | Mean efficiency | Highest redundant ratio |
| --- | --- | --- | --- | --- |
| `link_1gbit` | 3.27, 2.21 | 6, 1 | 0.9889, 0.9892 | 0.0008, 0.0006 |
| `hold_head` | 2.37, 1.29 | 2, 0 | 0.9906, 0.9899 | 0, 0 |
| `liars_with_top_score` | 2.63, 1.32 | 4, 0 | 0.9909, 0.9909 | 0, 0 |
| `fastest_peer_dies` | 2.78, 1.20 | 3, 0 | 0.9896, 0.9904 | 0.0008, 0.0008 |

The one left is a first commit: block 1 has 8 MB and comes from a peer that sends 3.9 MB/s. `link_1gbit` on seeds 2001 to
2120 has at most 1.38 s. Twelve other workloads, on 6 or 12 seeds, changed by -0.006 (`ten_times_peers`) to +0.014. On real
processes with the store on tmpfs, seeds 301 and 308 (2.99 s and 2.79 s in the old simulator) have gaps of 1.0 s and 0.8 s,
and efficiency 0.991 and 0.996.

## Peers that ignore header requests

In `peer_limited` the two `fake-tip` peers sent no body for 6 s. Efficiency on the ten of seeds 401 to 412 that do not ban
the `bad-header` peer:

| Rule | Efficiency |
| --- | --- |
| None | 0.919-0.943 |
| A peer whose header reply is overdue gets a body request | 0.919-0.943 |
| A claim that only extends the best tip does not block body requests | 0.919-0.943 |
| Both | 0.935-0.943 |
| Both, and overtaken requests do not count against the credit (chosen) | 0.935-0.943 |

I first dropped the last rule as useless. On seeds 1001 and 1007, ignored header requests then took a quarter of one
peer's credit for tens of seconds: 0.920 and 0.919 without the rule, 0.933 and 0.942 with it. Other seeds gain little:

| Seeds without that ban | Mean before, after | Worst before, after |
| --- | --- | --- |
| 16 of 1001 to 1018 | 0.933, 0.937 | 0.918, 0.930 |
| 14 of 3001 to 3018 (fresh) | 0.936, 0.939 | 0.929, 0.925 |

The six seeds with the ban have 0.80 to 0.81, before and after.

## Further late commits

| Seed | Cause | Rule now |
| --- | --- | --- |
| 412993, `forks` 414457 | The round trip estimate was too low again. The second request to a peer with an overdue reply kept the connection from ever being idle, so the estimate could not rise | After 5 s in which every reply took longer than the credit lasts, the queue drains once for an idle sample |
| 3616526, 3739198 | Bodies above the commit limit, of 12 s each, were queued before the skeleton and header requests of a new claim | Such a body goes only to a peer that has no open claim and has been idle for a round trip, unless it takes under 1 s |
| `forks` 461223 | A head request was expected after 62 s, behind header replies that turned out short. The peer then answered only header requests, so the body always looked 0.1 s away and was never overdue | The deadline of a head request falls with its estimate |
| `forks` 308382, 187464 | A hold had no stall reason, so the node reported `syncing` or kept an earlier reason | A hold is `header_unavailable` after 25 s, or at once if the node is stalled already |
| `outages` 17438 | A reorg left the end of the window unchanged, so the quota height of the old, shorter bodies stayed in force for 0.1 s | A truncation forces a new check |

A minimum over all recent delays, without the drain, was rejected on paper: a sender that needs a fixed time for each
block gives the same samples as a long path, and the estimate would grow to its cap. My first rule for bodies above the
limit required only an empty queue. The claim arrives just after the last body, and lost that race: 19 s in the test.
`forks` 438932 reported `body_unavailable` too, but its cause was a pin on a discarded spool.
