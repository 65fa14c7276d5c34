# What real TCP showed

The scheduler was tuned on user-space shaping and a simulator, where a peer's rate is constant and
bytes leave when they are written. Real TCP broke both assumptions. It cost speed, not safety: in
the runs on separate machines no promise was broken.

## One node: a fifth of the link carried duplicates

With 80 ms round trips and 0.1% loss the link was full, but 0.19 to 0.23 of the body bytes were
redundant. A log of each duplicate showed healthy peers that had been silent for 0.15 to 0.3 s: TCP
delivers nothing while it retransmits. The silence was doubled into the arrival estimate, and the
burst that followed moved the rate estimate. Assignment accepted a run 0.3 s late and the rescue
duplicated it at 0.5 s, so an error of 0.2 s was enough. The original still won 43% of the races,
and a reply that has started cannot be cancelled.

Each change alone, through a delay line between network namespaces (BBR, 3,000 blocks, one run each;
the machine was too loaded for goodput to mean anything):

| Change | Redundant |
| --- | --- |
| None | 0.19, 0.23 |
| Tolerate two round trips of silence | 0.134 |
| Assign as if arrival took twice the estimate | 0.099 |
| Rescue slack 1 s instead of 0.5 s | 0.064 |
| Rate averaged over 2 s instead of 0.5 s | 0.209 |
| All four | 0.030 |

On separate machines, three seeds, one run each. "Base" is one round trip of silence, margin 2 and
slack 1 s. Plain TCP got 96, 111 and 99 MB/s with BBR, and 30.5, 30.9 and 32.6 MB/s with CUBIC.

| Variant | BBR MB/s | BBR redundant | BBR worst gap | CUBIC MB/s | CUBIC redundant | CUBIC worst gap |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 82, 80, 78 | 0.19-0.23 | 2.3 s | 28.6-29.9 | 0.06-0.07 | 4.4 s |
| Base | 87, 93, 87 | 0.06-0.08 | 2.4 s | 29.5-30.9 | 0.02-0.04 | 2.2 s |
| Base, credit of 2.5 round trips | 83, 100, 88 | 0.07-0.12 | 2.9 s | 29.2-29.7 | 0.02-0.03 | 5.4 s |
| Base, margin 3 | 94, 105, 90 | 0.02-0.06 | 2.4 s | 30.4-30.6 | 0.01-0.02 | 2.2 s |
| Base, a duplicate must gain 0.3 s | 94, 104, 95 | 0.04-0.06 | 4.0 s | 29.5-30.6 | 0.02-0.03 | 3.3 s |
| **Base, rate over 2 s** | 99, 102, 94 | 0.02-0.04 | 2.6 s | 28.4-31.1 | 0.01-0.02 | 5.4 s |
| Base, margin 3, rate over 1 s | 94, 96, 93 | 0.03 | 2.5 s | 28.8-29.1 | 0.01-0.10 | 5.8 s |
| Base, margin 3, rate over 2 s, gain of 0.3 s | 92, 99, 94 | 0.02-0.03 | 3.1 s | 30.0-31.5 | 0.01 | 4.4 s |

The path itself varies by 10% between runs, so the redundant ratio is the better guide. Margin 3 does
as well as the longer average, but gave a 4 s gap in the simulator's `link_1gbit`. Margin 2 raised the
simulator's efficiency too: `link_1gbit` from 0.979 to 0.983, `hold_head` from 0.971 to 0.989.

Under kernel shaping alone (CUBIC, three seeds), the scheduler went from 0.93 of plain TCP with a
redundant ratio of 0.06-0.07 to 0.99 with 0.003. Other changes landed between those two versions.

## A fleet: admission control stuck open

With 30 nodes behind real 20 Mbit/s queues, nodes had stored 120 of 147 MB while they had committed
34 of 1,200 blocks. Each archive served 60 connections at 42 kB/s. The upload scheduler exempts slow
receivers from its load, so that they cannot exclude others. On a saturated uplink everybody is slow,
so nobody counted, nobody was refused, and the rate estimate, which falls only on a refusal, stayed
at its initial 12.5 MB/s. Clients then found every archive too slow for the lowest runs, and only
the rescue fetched them.

Now a receiver is slow only relative to the typical reply, the initial rate is 2.5 MB/s, and a source
is compared with the best source instead of a fixed time. These were measured only together:

| | Median | Slowest | Longest gap | Archive copies |
| --- | --- | --- | --- | --- |
| Before | 78 s | 89 s | 15.3 s | 4.2 |
| After | 70 s | 74 s | 5.1 s | 2.0 |

The cost: a server whose clients are all slow by themselves now serves fewer of them at once.

The simulator then caught a regression from the defense against peers that only refuse. It measured
the time between the first and the last refusal, so two `Busy` replies 5 s apart demoted an honest
relay to a source. Counting at most 0.3 s between refusals took `nodes_100` from 1.28 to 1.14 times
the bound at the 95th percentile, from 3.5 to 1.6 archive copies, and from 900,000 to 54,000 refusals.

On the 300 machines that fix changed little:

| Run | Median | 95th | Slowest | Longest gap | Archive copies |
| --- | --- | --- | --- | --- | --- |
| Before it (and with the 0.5 s average) | 274 s | 288 s | 325 s | 12.5 s | 3.9 |
| After it | 277 s | 290 s | 318 s | 20.8 s | 3.8 |
| Faults, before it | 280 s | 293 s | 320 s | 24.7 s | |
| Faults (30 s later in the run), after it | 280 s | 293 s | 303 s | 23.5 s | |

The node alone (215 s) ran on the version of the first row.

Tried on the 300 machines for 90 s each, and not kept. Both also had the 2 s rate average:

| Variant | Median stored | Median redundant |
| --- | --- | --- |
| First full run | 152 MB | 0.029 (whole run) |
| 12 relay flows instead of 8 | 156 MB | 0.059 |
| 16 kB of unsent kernel data instead of 128 kB, and announcements every 150 ms | 154 MB | 0.033 |

## Large blocks from archives that never refuse

The first 300-node scenario had 250 kB blocks, up to 2 MB, at 40 Mbit/s. In the simulator it broke
the progress promise, and the real runs used 100 kB blocks like the other fleet scenarios. I blamed
the filter above, but the gap remained after that fix. Scripted archives never answer `Busy`, so 100
clients get 150 kB/s each and a 2 MB block needs 13 s for its first hop, yet it was requested no
earlier than a small one. The random choice from a source now ranks runs by laxity instead of height.
In the first 90 s the longest gap fell from over 30 s to 14.6 s; weighting the transfer time three
times gave the same. Over the whole run (one seed) the longest gap is still 25 s, so the margin is
small. `hosts_300` hardly moved: 229 s at the 95th percentile against 231 s.
The scenario is `scenarios/fleet/large_blocks_300.toml`. This change came after
the runs on real machines.

## Wrong guesses

- Credits would starve the congestion window. They do not: doubling them gained nothing.
- The rate estimator was the cause. By itself, smoothing it changed nothing; it helps only once
  silence and margins are fixed.
- A 20 s iperf3 run was a fair reference. With CUBIC it reported 42 MB/s, mostly slow start's
  overshoot, against 31 MB/s over 100 s.
- The first fleet run in namespaces collapsed, with gaps of 45 s. Its one delay process was overloaded
  and had raised the round trip to 1.7 s for everybody. That network was not tested again.
- One-core machines could carry 40 Mbit/s. They were 86% busy, of which the node was a tenth and the
  tunnel most of the rest. Fewer announcements did not help, so the runs use 20 Mbit/s.
