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

## The first round, and the round after an outage

A node has no rate before it asks, and the head run's deadline ends for all members together. So each had up to three requests at the sources before the rules above applied, and kept them.
Now a node cancels what those rules would not have sent, and reconnects where a reply has started. After the deadline it cancels only a reply that is slower than an adequately fast
peer's and over 5 s from its end, and tries that source again 7 s later. So the promise does not depend on any cancelled reply.

Simulator at a step of 40 ms; each row adds to the one before. *Slower* is `cold_300.toml` with 45 nodes and three sources of 100 kB/s.

| Rule | *Small*, seeds 12 to 17: first commit, s | Time to the tip, s | *Paused*, seeds 1 to 4: longest gap, s | *Slower* |
| --- | --- | --- | --- | --- |
| Before | 6.0 to 20.8, and two over 30 | 63 to 97 for the other four | 11.8 to 16.7; two first commits after the pause | |
| All but the first members cancel before the deadline | 4.3 to 10.0 | 42 to 63 | 11.4 to 14.9 | |
| They also cancel after it | 4.3 to 9.6 | 46 to 73 | 7.0 to 9.4 | One seed: a gap of about 20 s |
| The first members keep one request (kept) | 4.3 to 9.5 | 46 to 58 | | Three seeds: gaps of 14.5 to 17.9 s |

With 24 nodes, blocks of 500 kB and an outage of 25 s, three seeds had gaps of 27.5 to 28.8 s and 4 to 7 blocks after 120 s. Now they have 16.6 to 21.5 s and 30 to 44 blocks.

**What failed.** Doubling the members that stay with every 6 s of waiting recreated the overload wherever a piece took longer than that, and an outage admitted all of them. Their number now grows by one every 10 s, from when the overload was measured.

**Cost.** A lone node among 16 lying members, with one source of 100 kB/s, gets half as many blocks on five of six seeds, with gaps of up to 22 s in place of 18 s. With a source of 2 MB/s, its time is within 0.3 s or better.

## Saturated cores

Of two cold starts of 300 processes on 32 cores, one left a node at block 119 for 25 s. Its logs are lost, so the cause is inferred from `cold_300.toml` with 90 nodes on one core, which is ten times that load.
The sources get the same part of the core as any node, and so are overloaded. The fleet advanced by one run for each deadline. Then every member asked the sources and dialed its whole list, and block 129 did not arrive in 91 s.
With the rules above, the same run reached the tip after 292 s, and the longest wait for a body was 43 s. That is one run each, beside other jobs, and the first was ended after 247 s. With 60 nodes on two cores, the old code had gaps of 14.7 s.

A run with member discovery showed [a second cause](bugs/2251-starved-members-replace-their-neighbors.md).

## What remains

- The search of a starved fleet still grows with the square of the list, because any listed member may be the only one with the block. A list of three avoids it.
- At a hundredth of a core for each process, no peer is adequately fast, and gaps exceed 30 s.
- On sources of under 256 kB/s in all, a node whose only members lie advances by about one run for each deadline of the head run.
- A run of `cold_300.toml` on processes that lasts over 30 s breaks the testbed's rule that a node with a free slot dials each honest peer within 30 s: a listed source is taken for a member until it is dialed,
  and a node that gets blocks may never dial it. The rule is unchanged.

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
