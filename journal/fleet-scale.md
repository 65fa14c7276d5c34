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

## What remains

At `4d5595b`, the 300 machines ran at 0.87 of their links in three runs, and plain TCP between them at 0.99.

- **Strangers that pose as downloading slow a lone node.** It ran at 0.94 of its link and used 0.7 cores; an earlier profile was led by the random order
  of `spread.rs`. Making that order a trial did not help: the figures were the same before and after. The likely cause is that the trial
  sums the peers' estimated rates, which a few short replies raise above 10 MB/s, and not their bytes. The simulator shows no loss.
- **A site that was cut off for 45 s** ran at half its rate for another 55 s. The cause is not known.
- On slow links in many sites, the start-up takes about 16 s, and the archives' site exports over two copies, probably because an importer hears of only some sites.
- With a tenth or a third of 300 key holders taken over, the simulated rate is 0.71 or 0.70. They download from every neighbor, and their invented ids displace the importers.
