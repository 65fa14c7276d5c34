# Sources that a whole fleet asks at once

## Problem

`cold_300.toml` on 300 processes saturated 32 cores, and did not recover: after 145 s one node was stalled at block 91 of 150. The testbed's relays caused the first
delay, but not its persistence. The simulator, which has no CPU time, shows the same after a pause of the sources for 15 s.

A source that is not a chainsync node has no admission control, and divides its uplink between all requests. Once `N` members ask `k` sources of total rate `C` for a
block of length `L`, each copy takes `N * k * L / C`, and all finish together. That exceeds the time for which members wait for their importers, so all ask for the next block too.
The failure detector made it worse: it takes a low rate for a fault of the members, and doubles the nodes that import. A fleet whose sources are slower than a quarter of its links
enters that state without any outage.

## Decision

A node calls its sources overloaded while their last rates add up to under 256 kB/s, and members do not fill its link. Then it has one request at the sources at a time, and sends them no duplicates.
All but the first two members of a site also end their fallback, take over no stripe, and wait for the head run as long as the progress promise allows. No statement of another member is involved.
The rates expire in the order of the members' turns, so the nodes do not return together.

## What each part gains

Simulator, seed 201 and 20 Mbit/s links. *Slow* is 45 nodes in three sites with three sources of 3.5 Mbit/s, where 150 blocks have a bound of 22 s. *Paused* also stops those from 6 to 21 s.
*Small* is 24 nodes in two sites with three sources of 200 kB/s, where 94 blocks have a bound of 32 s, on seeds 12 and 13. Each row adds to the one before.

| Rule | Slow | Paused | Small |
| --- | --- | --- | --- |
| Before | 17 blocks in 50 s | 9 blocks in 100 s | A gap over 30 s at block 4 |
| No fallback, and the longest wait for the head run | | 41 blocks | |
| No duplicates, and a small share of the link for imports | 54 blocks in 50 s | 34 blocks | |
| No takeover, and no source for a site that another one supplies | Done in 52 s | 43 blocks | 48 blocks in 150 s; a gap over 30 s |
| Rates that survive a reconnect | | | Done in 69 s; 67 blocks in 90 s |
| One request in place of that share | | Done in 98 s | Done in 72 and 63 s |

The share did not bound the requests, because a request to a slow peer counts in proportion to its rate.

A stalled member also used 0.7 cores in the simulator, with 160 connections: ordinary assignment scanned the window for every peer, although only the head run was eligible. It now considers only the peers that hold that run.

## What remains

The first round is still lost, because a node has no rate before it asks. Where that round takes over 30 s, as for seed 14 of *small*, the first commit is that late. A source that all members share is not adequately fast for any of them.
Those columns have one run each. On sources of under 256 kB/s in all, a node whose only members lie now advances by one run for each deadline of the head run, unless its id is among the first two.

On processes, the testbed's relays now wake a tenth as often for 300 nodes, but `cold_300` still leaves no core idle. Of two runs, one reached the tip in 34.8 s. In the other, the slowest node stayed at block 119 from
75 to 100 s, with the machine still saturated. The cause is not known; a stalled member dials all 300 addresses, which may be enough. The first run also broke the testbed's rule that a node with a free slot
dials each honest peer within 30 s: a listed source is taken for a member until it is dialed, and a node that gets blocks may never dial it. The rule is unchanged.

## The question for separate machines

One machine cannot show two things. Does the 95th percentile among liars reach 1.10 at 99 nodes on real TCP, with 50 ms between sites and about 24 members for each node? It was 1.14 with 50 and more.
And do the promises hold if a tenth of the nodes lose power at the peak, and all archives then stop for 15 s? `sites_99.toml` runs on the same two-core machines and 300 Mbit/s as before.

Two runs without faults took 1.17 times the bound of 68.4 s, so the goal is missed. Release 0.4.0 is no better on these machines, although it had 1.14 on earlier ones.
No run broke a promise in `multi_host.py report`. The machines are VMs joined by tunnels, and were 60% busy at the median. One run for each row:

| Build | Median, s | 95th percentile, s | Start-up, s | Rate from 15 to 60 s in the archives' site and the others, Mbit/s | Connections | Longest gap, s |
| --- | --- | --- | --- | --- | --- | --- |
| This code, with the rule for [leading members](fleet-scale.md#members-that-lead-their-site) | 78.4 | 80.1 | 5.9 | 271, 275 | 32 | 5.1 |
| The same | 79.1 | 80.0 | 7.5 | 268, 276 | 39 | 4.0 |
| 0.4.0 | 76.9 | 79.6 | 6.0 | 273, 280 | 86 | 4.0 |
| Requests for 0.7 s of the link, and 0.15 s more credit for each peer | 79.3 | 80.6 | 7.3 | 267, 273 | 32 | 4.5 |
| Idle archives send up to 0.8 copies more | 78.8 | 80.3 | 7.9 | 269, 273 | 37 | 4.3 |
| Ten power cuts at 22 s, and the archives stopped from 34 to 49 s | 82.5 | 84.0 | 6.1 | | | 8.1 |

At 270 of 300 Mbit/s the steady rate alone gives 1.11, and the first 5 s bring only 2 to 4 s of the link. The simulator has 1.105 for the same scenario, so about 0.06 is real TCP on full
links in both directions. Neither more requests nor more supply changed it. The stop of the archives cost only 4 s, because the sites had 12 s of blocks to exchange.
