# Fleet at scale: what limited 300 machines

## Problem

[The ranking](fleet-membership.md) was tuned on up to 48 machines. On 300 two-core machines in three sites at 300 Mbit/s, it ran at
0.63 of the links, and the simulator gave 0.82. A log of each node's bytes by role, its requests and its available stripes found every cause below.

Unless noted, figures are from one run or one seed during development, so the rows have different baselines.

| Cause | Evidence | Change | Without | With |
| --- | --- | --- | --- | --- |
| Too few importers | Each of 8 had one archive, and got 22 Mbit/s from it beside 30 other transfers. Members had 6 stripes to ask for | Up to 24 | 300 machines: 160 to 210 Mbit/s | 250, with longer requests and half the announcements |
| Too few requests | See below | 0.5 s of the link, not 0.3 s | 30 machines: 272 Mbit/s | 279 at 0.45 s, 284 at 0.6 s |
| The archives' site also exports | It ran at 0.94 and the others at 0.99, until they reached the end of its horizon after 200 s. That looked like a decay from liars | Idle archives send up to 0.4 copies more | `fleet_long_hostile`, two seeds: 0.935, 0.925 | 0.971, 0.960 |
| A site of one member exports at most its link | | Other sites may ask the archives | 12 sites of one: 0.89 | 0.96 |
| A refutation that fed itself | A member of the archives' site imported from a site that only returned the same blocks | Only a site with a source refutes | 150 simulated nodes: 1.0 copies back into that site | 0.1 to 0.5 |
| Trials during the start-up | Up to 43 of 240 remote nodes took 80% of the archives' uplinks | The first trial waits longer in a large site | 300 nodes in ten sites: median height 18 after 20 s | 37 |
| The fleet dissolved 16 blocks before the tip | Members then counted as following the tip | A member downloads until it reaches the tip that it was far from | 18 nodes, bodies of 10 s: a gap over 30 s on every seed | 23 s |

## Requests and TCP

30 machines in one site, BBR, packets of 60 kB; the mean of all nodes over 8 s. *Sent* includes what the shaper drops.

| Variant | Requests in flight | Goodput, Mbit/s | Sent |
| --- | --- | --- | --- |
| 0.3 s of the link | 27 | 272 | 339 |
| At most 12, or 8 | 14, 9 | 259, 245 | 300, 269 |
| 0.6 s, or 0.9 s | 41, 41 | 284, 285 | 362, 360 |
| One piece in each request, and fewer announcements | 45 | 287 | 336 |
| Longer pipelines to fewer peers | 25 | 256 | 298 |
| CUBIC | 24 | 278 | 294 |
| Each socket paced at 2.5, 5 or 10 MB/s | 22, 24, 26 | 281, 272, 264 | 280, 300, 305 |

Pacing removes the losses, but gains no more than further requests, and the right rate depends on the number of peers. One piece in each
request was not tried on 300 machines, whose cores were already 85% busy.

## What failed

- **Any spare stripe from the archives.** It was the fastest: with a tenth of the members at a tenth of the uplink, the 95th percentile
  fell from 1.22 to 1.12, against 1.16 to 1.19 with a bounded part. But the archives sent up to 3.5 copies, and bodies of 10 s got slower.
- **Importers in proportion to the link's rate.** The rate is known only once the link is full, and in the simulator the archives' site then elected no more.
- **Dropping non-importers first from a full list.** Withdrawals were dropped too, so former importers stayed.
- **Opening a late head run to the sources at the last safe time,** with no other requests. It helped 1 of 500 directed seeds with trickling
  members, and 18 honest nodes with long bodies broke the promise on every seed, because bodies no longer overlapped. With the
  [limit on transfers](late-head.md), those 500 seeds pass without it.
- **In ten sites,** a longer horizon, a longer wait for other sites, more importers and other refusal times each moved the 95th percentile by under 0.05.

## Wrong guesses

- The interfaces sent a fifth more than arrived, so fewer concurrent transfers should have helped. They lowered the rate.
- Six seeds that seemed to show trickling members had no fleet at all: their chains were shorter than 16 blocks. They were a fault of the
  congestion controller with two honest peers.

## From 0.87: connections and congestion control

At `4d5595b`, the 300 machines ran at 0.87 of their links in three runs, and plain TCP between them at 0.99. Their cores were 85% busy, so CPU
time was the first guess. It was wrong: on 38 machines the node used 0.4 of the 1.0 to 1.2 busy cores, and a quarter less changed no rate.
A count of each node's connections by site and direction found the first three causes. One seed or run each.

| Cause | Evidence | Change | Without | With |
| --- | --- | --- | --- | --- |
| New connections displaced working ones | Each starts as a challenger, and those outranked all others. One second after a round of dials, most nodes had no outbound connection in their site. Nodes with under 10 neighbors there got 157 Mbit/s, and those with 40 got 292 | A challenger takes no slot | 300 simulated nodes: 22 neighbors in the archives' site, 250 Mbit/s | 39, 293 |
| The first dials preceded the lookups of the table of sites | On 42 machines, some nodes had 4 outbound members in their site and 11 elsewhere | Untried addresses of the site are dialed until it has its quota | | 12 to 15, and 3 to 6 |
| Importers that no list had room for | A node with many neighbors needed 24 importers, found 23, and elected itself with a high id | Candidates count, elected or not | 52 of 100 elected | 22 to 24 |
| BBR overflows a queue that dozens of connections share | 240 to 430 retransmissions a second on each machine | CUBIC between near members | See below | |
| Counting holders after every announcement | With the maps of pieces, a quarter of the simulator's time | A common stripe is counted less often | | |

Mean goodput of all nodes over 8 or 10 s at 300 Mbit/s, with liars and packets of 60 kB. The bold figures are from other machines than the rest of their row.

| Machines | Peers sending to a node | BBR | CUBIC | Other variants |
| --- | --- | --- | --- | --- |
| 42 in three sites | 14 | 273 | 279 | Reno 279 |
| 60 in three sites | 20 | | 284 | Credit of 0.3 s or 0.6 s for each peer: 278, 275 |
| 38 in one site | 25 | 277 | 289 | With BBR: paced at 3 MB/s 285, a server's backlog of 0.2 s 278 |
| 38 in one site | 40 | 276 | **280** | Requests for 0.35 s: **273**. Passes every 15 ms: **278**, at 0.33 cores, not 0.43 |

The rate rises with the number of senders until their smallest windows exceed the shaper's queue. With 40 senders, each machine had 3 to 4
retransmission timeouts a second under either algorithm, and with 25 it had under one. Smaller packets should not have that limit, but the
tunnels cannot carry them at this rate.

A site of 14 machines that was cut off for 38 s was back at 290 Mbit/s within 4 s. The half rate of the earlier run did not recur. A starved
site dials every address again and again, so the first cause above probably explains it.

### Strangers that pose as downloading

The random order of `spread.rs` cost a lone node three ways.

| Cause | Change | Without | With |
| --- | --- | --- | --- |
| Its trial summed estimated rates, which a few short replies raise | It counts bytes | | |
| Only half a second of runs could be requested, so distant sources had none | Only the runs that it defers are withheld | Operator seed 24000453: 0.932 | 0.988, as without the order |
| Each pass scanned hundreds of runs for every idle peer that held none | The scan ends at the peer's highest body | `posing_members.toml`, all three: 10 CPU s/GB | 3.0; 1.0 without the liars, whom it also serves |

### What gained nothing

- Dialing untried addresses only once commits reach the held blocks: 295 against 294 Mbit/s, once challengers took no slots.
- Sizing the requests by the link's peak rate instead of the current one.
- In ten sites, staggering the wait for other sites by rank, with a horizon of 20 s: a steady rate of 0.885 against 0.869, and a start-up 2 s longer.
- On 60 nodes at 20 Mbit/s, more requests, other limits on repeated runs, a shorter backoff and a stronger preference for rare stripes each
  moved the 95th percentile by under 0.03.

## What remains

At `5d97a8d`, 99 machines in three sites ran at 0.945 of their links, and 300 simulated nodes at 0.975. The 300 machines were not run again.

- On the machines, the archives' site, which also exports, set the pace at 0.93. The interfaces still sent 8% more than they received.
- In ten sites at 20 Mbit/s, all follow the archives' site, which exports three to four copies and so runs at 0.9. The others need about 10 s to fill their links.
- A member that was taken over downloads from every neighbor, and gets one connection's share of each uplink. Six among 60 leave 0.78 to 0.81, and 30 among 300 leave 0.91.
  Only a ledger would stop that, and a ledger also stops members that are slow or start late.
- If three of those 30 also invent the lowest ids, about five nodes of a site import, and the 300 run at 0.7 to 0.9. That ends after 45 s, because
  the scripted liars never raise their claims and so leave the cohort. The figure for a long chain therefore understates such an attack.
- The simulator needs 25 to 30 ms for each node and virtual second, a third of it for handshakes during the start-up. The only cost that grew
  faster than the node count was the scan of a table of sites that lists each host.

## Three tests at their limits

Three simulator tests passed on their own seeds and failed on others. A log of each request by lane and role showed why. Ten seeds each:

| Test and limit | Cause | Change | Without | With |
| --- | --- | --- | --- | --- |
| Copies from the sources without body lengths, under 1.5 | Idle sources sent up to 0.4 copies more, and probes and takeovers added 0.15 | Up to 0.25 copies | 1.25 to 1.54 | 1.24 to 1.57 |
| | The stripe length changed in mid-run, and each new owner imported again what members held | A stripe that a working member holds has no owner | 1.30 to 1.53 | 1.22 to 1.37 |
| The same with a late node, under 1.5 | The round of dials waited 4 s for that node. Members withheld their bodies meanwhile, so all fell back | The failure detector pauses while the node itself withholds bodies | 1.47 to 1.58 | 1.36 to 1.51; 1.26 to 1.38 with the rows above |
| Efficiency with forged importers, over 0.55 | One node in fallback supplied seven at half of their links, which is above the quarter that counts as failing. A trial had to beat the link's peak rate, and never did | Under 70% of the link after the start-up starts a fallback too | 0.53 to 0.69 | 0.65 to 0.73 |

Spreading the first trials over a longer time gained nothing. With the second change, the late node's fleet is about 0.01 less efficient.

## Nodes at different heights, and sites of two

Simulator, 30 nodes on 50 Mbit/s, the 95th percentile over each node's own bound. One seed each; the overlay changed between the first row and the others.

| Variant | `joining_30` | `unequal_30` | `sites_of_two` |
| --- | --- | --- | --- |
| Before | 1.43 | 1.47 | 1.41; 1.28 with the overlay |
| A small site asks other sites for any stripe while it is undersupplied | | | 1.095 |
| Also the least advanced holder first | 1.26 | 1.23 | |
| Also any supplier in a fallback, for a stripe that the site lacks | 1.24 | 1.26 | |
| Also the sources for an importer's own stripes below 80% of its link | 1.20 | 1.26 | |

The nodes that lose are those at the front. Each can fetch only from the few ahead of it, whose uplinks all later nodes shared. Nodes that start in turn form
a chain in which every uplink must run at 100%, so 1.10 needs servers that prefer the most advanced client, or later nodes that fetch the front's blocks first. Neither was built.

- A weak preference, of 0.02 to 0.1 s for each second of lead, gained nothing. It must exceed the 2 s for which a run waits for a holder's credit.
- Keeping a fallback away from stripes that the site holds saved 0.3 copies, but a site with forged importers fell from 0.65 to 0.5 of its links.
- Opening sites of up to six gained 0.03, and took the sources from 1.3 copies to 1.7.
- Without `[sites]`, one probe that missed the queues made a late node take its site for remote. The limit now ignores small decreases during a download.
- With 60 nodes among 30 liars (`liars_60.toml`), the 95th percentile was 1.092 before these changes and the overlay, and 1.096 and 1.104 after. The sources'
  copies rose from 1.3 to 1.7, and it was not measured which change costs that.

## Members that lead their site

A log of every transfer in `joining_30` showed the first ten nodes at 100% of their uplinks, while the archives sent 90 of their 150 Mbit/s. The last node of each site can give nothing, so
the fleet needs all three archives. Simulator with a step of 20 ms; the 95th percentile on seed 201, and on 202 where there is a second figure:

| Variant | `joining_30` | Copies from the archives | `unequal_30` |
| --- | --- | --- | --- |
| Before | 1.21 | 2.0 | 1.23, 1.20 with a step of 10 ms |
| An importer below 93% of its link asks the archives for its own stripes | 1.25 | 2.2 | |
| Any importer below 95% asks them for the rarest stripes | 1.11 | 3.2 | 1.23 for stripes with up to two holders |
| Only a node that a third of its site trails by 6 s does so | 1.18 | 3.0 | 1.20 |
| Also, a node below 90% does not wait for the least advanced holder (kept) | 1.10, 1.10 | 3.1 | |
| The same, and finished members count as level | 1.12, 1.11 | 3.1 | 1.23, 1.18 |
| The kept one with 95% in place of 90% | 1.21, 1.21 | 3.5 | |

The third row would also take three copies for a fleet in step, for a gain of a few percent. With the fourth, the last nodes lost instead: they waited for the one member just ahead.
At 95% nearly every node counts as starved, so the preference for the least advanced holder is gone.

| Fresh seeds 301 to 303 | Before | Kept | Copies from the archives |
| --- | --- | --- | --- |
| `joining_30` | 1.223, 1.219, 1.232 | 1.093, 1.110, 1.115 | From 1.9 to 2.2, to 3.2 |
| `unequal_30` | 1.229, 1.288, 1.278 | 1.152, 1.260, 1.231 | From 1.7 to 2.0, to 2.1 to 2.5 |

**The limit on unequal links.** The `k` fastest nodes can be supplied only by the archives and by `k - 1` of themselves. With two archives left, their demand is 0.98 and 1.00 of that supply on seeds 201 and 202.
A mesh fills about 0.93 of its uplinks, and the start-up costs 0.03, so even servers that always preferred the fastest client would give about 1.10. A server cannot do that within a connection's
equal share, and the two fastest nodes take 1.18 to 1.28. Four other settings of the thresholds and shares gave 1.18 to 1.27.

With 300 nodes among liars, the archives sent 2.3 copies under this rule, which is above the 2.0 that `sites_300.toml` asserts. The run without the rule was not finished.

## What the overlay costs among liars

| Simulator, seeds 301 and 302 | `liars_60`: 95th percentile | Copies from the archives | 90 cold nodes beside 45 members with 16 kbit/s: last node, s |
| --- | --- | --- | --- |
| 0.4.0 | 1.077, 1.087 | 1.24, 1.26 | 23.5, 24.8 |
| This code | 1.101, 1.113 | 1.36, 1.42 | 22.1, 27.3 |
| Idle archives send up to 0.4 copies more, as in 0.4.0 | 1.096, 1.105 | 1.39, 1.71 | |
| 30 member slots in place of 12 | 1.085, 1.092 | 1.19, 1.20 | 21.7, 23.9 |

So the degree explains most of the loss in time, and all of it in copies: fewer neighbors have fewer stripes to offer. It stays at 12, because 30 would more than double the connections and
announcements of every node for 0.02 among liars.

## Where a cold start loses its 8 s

`cold_300`, seed 201, from the same log. The bound is 11.7 s, and the last node took 20.2 s.

| Loss | Seconds | Why |
| --- | --- | --- |
| The archives' site fills its links | 2.1 | The first import ends at 0.9 s. Each hop takes 0.15 s and about doubles the holders, so 100 nodes need at least 1.1 s |
| That site then runs at 0.9 | 1.5 | Every uplink must be full, and a request is a tenth of a second of one |
| The other sites start later | 2.6 | An importer has about three connections into that site, and sees a stripe once a quarter of it has it |
| They run at 0.85, and their last nodes follow | 2.3 | They import no faster than they consume, so they have few stripes to exchange |

Letting each site import directly from the archives' site gained 0.4 s. Letting a third of the importers take any offered stripe as well cut the third row to 1.8 s, and doubled the imports of the first 7.5 s.
Letting all of them do so gained no more. Neither was kept: the gain is one second for each bootstrap, and the total would still be over 7 s. The goal of 5 s needs shorter pieces on slow links.

## No constant closes the remaining gaps

Simulator at a step of 20 ms, each change by itself on seed 601, one run each. The first column is `cold_300.toml` with 120 nodes, whose bound is 12.3 s.

| Change | Last of 120 cold nodes, s | `liars_60`: 95th percentile |
| --- | --- | --- |
| None | 19.1 | 1.110 |
| A server queues 1.5 times as much; half as much | 18.8; 19.6 | 1.096; not run |
| A busy server is asked again after 0.08 s, not 0.2 s | 18.9 | 1.097 |
| Each site imports from the archives' site without a delay | 18.5 | 1.118 |
| Spare uplinks are used after 3 hops (6 among liars), not 20 | 18.7 | 1.138 |
| 20 member slots (16 among liars) | 19.2 | 1.100 |
| Half of the member slots in other sites | 18.7 | |
| At least 6 requests in flight, not 12; requests for 0.8 s of the link | 18.7; not run | Not run; 1.114 |
| A rare stripe leads by 3 s or 40 s, not 10 s | 19.8, 19.5 | |
| A repeated run is refused for 0.2 s or 1.5 s, not 0.6 s | 20.1, 19.1 | 1.100 for 0.2 s |
| Announcements every 10 ms, not 40 ms | 18.7 | |
| A horizon of 20 s, not 12 s | | 1.097 |

The gains among liars were noise. On seeds 701 to 703, the longer queue and the earlier retry together gave 1.106, 1.108 and 1.099, against 1.095, 1.103 and 1.103 without them.
On `joining_30` they gave 1.104, 1.089 and 1.098, against 1.113, 1.097 and 1.094. Six of the changes together took `cold_300` from 20.5 to 19.9 s on seed 601, for a goal of 17.3 s. None was kept.

Among liars, `liars_60` loses 9.8 s at the 95th percentile on seed 501:

| Loss | Seconds | Evidence |
| --- | --- | --- |
| Handshakes and headers | Under 1 | All have every header after 1 s |
| The first blocks cross the fleet | About 1.7 | The median link carries 4, 8, 30 and 43 of 50 Mbit/s in the first four seconds |
| The mesh runs at 0.95 | About 5.7 | The median link then carries 47 to 48 Mbit/s, and the members' uplinks only equal their demand |
| The slowest nodes follow the median | 1.4 | 103.8 s at the median |

The first commit comes after 6 to 11 s, but the links are full from the fourth second, so that wait costs no time to the tip.

## Fresh seeds

Simulator, seeds 701 to 703. The step is 20 ms unless noted.

| Scenario | Goal | Results |
| --- | --- | --- |
| `cold_300`: seconds beyond the bound | 5 | 8.7, 9.2, 7.7 |
| `cold_1000` | 8 | 4.8, 5.3, 5.2 |
| `sites_99`: 95th percentile over the bound | 1.10 | 1.097, 1.096, 1.099 |
| `sites_300`, seed 701 only | 1.10 | 1.089 |
| `liars_60` | 1.10 | 1.095, 1.103, 1.103 |
| `sites_of_two` | 1.10 | 1.096, 1.092, 1.098 |
| `joining_30` | 1.10 | 1.113, 1.097, 1.094 |
| `unequal_30` | 1.10 | 1.180, 1.143, 1.161 |
| `tip_45` at 2 ms: median delay, s | 0.5 | 0.42, 0.46, 0.49; at a step of 10 ms 0.53, 0.60, 0.63 |
| `tip_45_new_nodes` at 2 ms: 99th percentile, s | 2 | 0.58, 1.51, 2.82 |
| `tip_300`: copies into a site | 1.2 | 1.26, 1.23, 1.22 |

The 99th percentile of 59 blocks is the slowest one. On seed 703 that is the first block after six nodes are wiped; why it is that late was not traced.
