# Sharing headers among members

## Problem

With blocks of 500 B, half of the chain is headers, and every member fetched them from outside (3802). 300 machines took 9.5 times their link time, with idle links.
Members that start together are at the same height, so none has anything in its main log that another needs.

## Options

| Option | Verdict |
| --- | --- |
| One importer for each site, and members serve their main logs in order | Not built. It needs no new frame, but the leader's 18 neighbors all want the same next headers, so the front advances at an eighteenth of its uplink unless servers rank their clients. Each hop also adds a checkpoint's worth of lag |
| Segments as slots of the bodies' window | Not built. Every rule there reads headers that are in the tree |
| The importers of bodies | Not possible as they are: a candidate needs a delivered body, which needs the headers. Importers of 0.5.0 would also import no segment |
| **Segments of 1,024 headers in any order, with a third instance of the same election** | Chosen. Segments are served from memory to the existing named request, under the same admission control as bodies |

The relay has its own ranking and takeovers, about 1,100 lines in all. That is the second distribution that the design was meant to avoid; only the election and the server are shared.

## What each step gained

Simulated on `small_blocks_12.toml`, one run each. The links need 20 s.

| Step | Time, s | Copies of the headers | Copies of the bodies |
| --- | --- | --- | --- |
| First version. Lists of importers went to the one of two connections that the receiver ignored | 65.9 | Not measured | 9.4 |
| Lists on both, and requests sized by the whole download rate, so that headers run ahead of bodies | 21.9 | 1.72 | 3.84 |
| Takeovers only near the front, and members' headers count as their supply of the link | 22.4 | 1.19 | 2.90 |
| Runs end at multiples of 1,024, and a horizon that only lacks headers keeps its usual leads | 22.4 | 1.19 | 1.51 |
| A new importer waits until it knows another | 22.3 | 1.04 | 1.47 |

On processes, the script of 3802 gives 1.4 copies in 25 s, against 6 to 7 in 43 to 47 s (one run, on a loaded machine).

## At its limits

The same scenario, changed as stated.

| Case | Times the bound | Copies of the headers |
| --- | --- | --- |
| Only the signers list outside peers | 1.15 | 1.01 |
| A budget of 64 MB | 1.14 | 1.03 |
| 8 of 24 members start 35 s late | 1.20 | 1.08 |
| Six liars with the fleet key forge all importers | 1.6; 2.7 before volunteers | 1.6; 3.8 |
| Three sources of 1 Mbit/s, four seeds | 2.3 to 2.6; over 4.5 without the relay | 2.5 to 2.9 |

Slow sources have two stable states. Once the relay is stuck, every member asks them, and the importers get too little to end that. Imports that take over 2 s therefore end takeovers until the commits wait; without that rule, three of the four seeds collapsed.
The wait before a relay is stuck cannot grow, because the progress promise leaves 10 s beyond an adequately fast peer's 20.
Letting importers take over the next segment after 1 s helped the start among liars, and made all four slow seeds collapse. It now applies only to the first 4 s.

## When the relay yields

Bugs 6104, 7003, 7004 and 7005 had one cause: a segment is 256 kB that no cancel stops, and a stuck relay went on using the links that the next commit needed.
One rule replaces the smaller limits that it had while stuck. After 5 to 7 s without a commit, only peers that have reached a segment a second get requests for segments, and any other segment that delays the commit loses its connection.

| Variant | 12 members, three sources of 1 Mbit/s: longest gap on seeds 1 to 3, s |
| --- | --- |
| Before | 21, 21, 23 |
| Abort every reply that needs over 2 s more | 22, 22, over 30: all imports were lost shortly before their end |
| **Keep the imports that the next commit needs** | 18, 18, 26 |

Those rows had a wait of up to 8 s. It is now 7 s, because an abort adds up to 1 s and a reconnect. A member that answers only `Busy` still counts as working, and so can cost each gap that wait.

## A wrong guess: any anchor

The first version also relayed toward one distant checkpoint, `min_chain_work` and a signer's block. In the scenario above that took 24 s, where no member commits within 30 s without it.
But a tester broke the progress promise in three ways with honest members alone (6001, 6003, 6005). Across a long gap, nothing shows that members are slower than a source until the 30 s are gone, and trying the source is what the relay avoids.
So it runs only between checkpoints that are at most 16,384 blocks apart; `anchor export` writes one every 2,000.

Outside peers on the Bitcoin protocol and mirrors are not relayed either. The former have no skeletons, and Bitcoin's headers are 0.01% of its chain.

## The questions for a cluster

The simulator keeps every node's headers in memory, so 60 nodes with 500,000 blocks exceed 35 GB, and chains that fit end before the start-up does.
On one machine, 18 nodes at 100 Mbit/s already lack cores. So two questions need separate machines:

1. Does the relay keep the links full when a site is larger than a member's neighborhood, on one core each? Three sites of 50 are the smallest such fleet.
2. What does the table of 300 machines show after it?

On 150 machines with 1 million blocks, at `cfcaab50`, the fleet took 2.03 times its link time, and the honest outside peers sent 3.6 copies. The headers took 46 s, and the bodies then filled only half of the links.
Members spread over 250 segments, and those in front took over what the importers had not reached: 8,400 imports by volunteers against 2,600 by owners. Takeovers now count from the site's median height.
[The table of 300 machines](where-the-time-goes.md) answers the second question.

## The main job of one node

`scenarios/performance/link_10gbit.toml` ran on seeds 91201 to 91203, alternately with release 0.5.0, on the disk of an idle machine. Each version used its own testbed, and no run broke a promise.

| | Efficiency | Longest commit gap, s | CPU time, s |
| --- | --- | --- | --- |
| Release 0.5.0 | 0.986, 0.984, 0.983 | **2.93**, 1.97, 1.29 | 67, 87, 92 |
| `3353e582` | 0.990, **0.903**, 0.988 | 1.69, **2.85**, 1.33 | 77, 98, 90 |

The slow run lost its 6 s in one episode of about 15 s, with a `bottleneck` of `executor` and then `disk`. That resembles [the known cost of a hold](../docs/known-issues.md#slower-than-the-link-allows), but it was not traced.
So the comparison was repeated on a fresh VM with 32 AMD EPYC cores, on seeds 91202 to 91207:

| | Efficiency | Longest commit gap, s | CPU time, s |
| --- | --- | --- | --- |
| Release 0.5.0 | 0.984, 0.991, 0.980, 0.988, 0.972, 0.986 | 1.89, 0.36, **2.85**, 1.37, **2.97**, **2.37** | 70, 65, 67, 75, 71, 71 |
| `df5dd19d` | 0.972, 0.991, 0.987, 0.990, 0.988, 0.990 | **3.05**, 0.28, 1.98, 0.48, **2.85**, 0.56 | 75, 64, 80, 74, 66, 67 |

The medians are 0.985 and 0.989, and the ranges are equal, so the main job is no slower. Seed 91202 is again the new code's worst. Bold gaps miss the scenario's goal of 2 s.

After the next bug fixes, the same comparison on seeds 91301 to 91303 gave 0.961, 0.989 and 0.990 for `df5dd19d`, and 0.985, 0.977 and 0.991 for `dcf9c793`. The longest gaps were 2.45 and 2.17 s.
