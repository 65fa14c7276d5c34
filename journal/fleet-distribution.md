# Fleet distribution: elected importers, and a mesh inside each site

[Fleet membership](fleet-membership.md) has replaced the defenses against false importers and the upload ledger.

## Problem

The [earlier policy](relay-policy.md) knew no sites, and each node chose at random what to fetch from
the archives. On 40 drawn fleets in the simulator, the median sent 5.3 copies from the archives and 3.0
into each site, at an efficiency of 0.64. Twenty nodes with 1 MB blocks on 50 Mbit/s links broke the
progress promise on two of six seeds.

## Options

Each site elects about eight importers, which divide the stripes by rendezvous hashing. Two designs
were built for the inside of a site:

- **Mesh.** A node asks any holder, for rare and soon due stripes first.
- **A tree for each stripe.** The importer is the root, a hash orders the other members, and a node
  asks only its parent. With *repair*, it asks any holder for a stripe that is due within 1 s. The
  commit is "Relay each stripe along its own tree".

Simulator, 20 ms step, mean of three seeds, 1 MB lognormal blocks, no liars. Each cell has the 95th
percentile of the finish times as a multiple of the bound, and the longest commit gap.

| Design | 20 nodes, one site, 50 Mbit/s | 30 nodes, three sites, 100 Mbit/s |
| --- | --- | --- |
| Mesh | 1.05, 5.8 s | 1.09, 4.7 s |
| Binary trees | 1.19, 10.6 s | 1.11, 5.8 s |
| Binary trees with repair | 1.07, 5.1 s | 1.09, 4.5 s |
| Chains with repair | 1.11, 5.8 s | 1.10, 3.6 s |

The mesh stays. Trees match it only with repair, which is a mesh too, and they need every member of a
site to know the same members. They were not measured with liars or on real links.

## What each part gains

Simulator, measured one at a time during development, so the rows have different baselines.

| Part | Without | With |
| --- | --- | --- |
| 12 requests in flight instead of 6; efficiency of the 20 nodes | 0.84 | 0.96 |
| A busy server refuses a run that it has just sent; the same | 0.85 | 0.96 |
| Sites fetch from each other, not only from the archives' site; 95th percentile | 1.17 | 1.12 |
| A full uplink prefers peers that give; copies from the archives, with liars that only download | 3.5 | 1.3 |

## Wrong guesses

- **Hashing over each node's own view of the members.** Views differ in a large site, so some stripes
  had no importer, and 300 simulated nodes took 1.84 times the bound. Now only nodes that declare
  themselves elected count.
- **Trusting claims.** Liars that claimed the best access became all the importers, and slow liars that
  announced everything made each stripe look imported. `scenarios/fleet/false_importers.toml` took 6.4
  times the bound. It takes 1.5 now that the wait for the next commit is charged to its importer.
- **Splitting large bodies is enough.** Every node asked for the same first piece. Pieces now start at
  a random offset.
- **A commit gap means bad peers.** A site waits for the same block, so after 4 s all its members dialed
  all 300 addresses. One node opened 2,200 connections in its first minute.
  A member that relays feed now waits 6 s, and fetches the next block first. The 95th percentile on 300
  machines went from 203 s to 197 s, or 192 s from each node's own start, in one run each.
