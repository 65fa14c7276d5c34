# Fleet membership: a ranking and one failure detector

## Problem

In 0.2.0 any peer could declare itself an importer, so [the first design](fleet-distribution.md) grew four failure detectors,
doubling suspensions, distrust of forwarded statements and an upload ledger. They hit honest members, and still missed the worst
case: a lone node among 16 posing peers fetched one block every few seconds, because its honest sources had the wrong role.
Forty honest nodes on 6 Mbit/s links had commit gaps above 30 s.

The fleet key removes strangers from the election. It does not remove members that were taken over, which can invent ids without limit.
So no defense may depend on an id.

## Design

- **Takeover is a priority.** An importer defers another's stripe by 0.4 to 0.9 horizons, by its rank for that stripe, and goes no
  further than its own next stripe. A dead importer then costs latency but no rate, slow sources delay everybody alike and trigger
  nothing, and there is no state about anyone.
- **One detector**, `fallback.rs`, compares two measured rates. Nodes act in the order of their own random id, so a few of a site do.
- **A long body has several importers**, in stripes of about half a second of the link.
- **A late head run** gets the whole link once members stop delivering it.

Unless noted, figures are from the simulator, one seed each, taken during development, so the rows have different baselines.

| Change | Workload | Without | With |
| --- | --- | --- | --- |
| Fallback and takeover by rank | Lone node, 16 posing key holders; efficiency | Never finishes | 0.98 |
| Several importers for a body | 40 nodes at 6 Mbit/s; longest gap | 27 s, and over 30 s | 17 to 22 s |
| Other peers yield above 15% of the peak upload rate, not 50% | 30 nodes, 16 liars; steady rate | 0.89 | 0.98 |
| No duplicate of a request younger than a hop | 48 nodes at 20 Mbit/s; redundant ratio | 0.032 | 0.000 |
| A floor on the stripe length | Lone node, key holders that propose one piece | 0.65 | 0.97 |
| A random order without a key (`spread.rs`) | 12 nodes, 3 archives | 0.25 | 0.74 |
| No takeover of a stripe that a working member holds | 12 nodes; copies from the archives | 1.64 | 1.11 |
| Waiting for another site's importer by time, not by distance | 96 nodes in 8 sites | 0.69 | 0.74 |
| Importers through other sites stay elected against a false claim to a source | 30 nodes, 6 key holders taken over; copies into a site | 2.1 | 1.3 |

## What failed

- **Fallback as the ordinary scheduler.** Six nodes with false importers all fetched the same blocks in height order, never had anything
  for each other, and so never left the fallback: 0.36. A node in fallback must import its own random share first. The same lockstep
  is why a fleet without a key needs `spread.rs`.
- **A trial at full strength** cost about a second of chain for each node. It is now one request until the rate rises.
- **Fewer requests in flight on slow links** shortens each hop, but lost rate: 0.76 with four against 0.81 with twelve at 6 Mbit/s.
- **Not asking downloading peers without the key** lowered the steady rate from 0.89 to 0.82, because they then counted as sources.
- **Opening a late head run to all peers at a fixed age.** It keeps the promise against members that were taken over, but 18 honest nodes
  with maximum-size bodies then each got 44 kB/s from the archives and broke it. Opening it only to sources that measure as
  adequate failed both ways. The run now stays with members for as long as they deliver it.

## Wrong guesses

- Dividing long bodies looked harmless at any rate. A liar's proposal of one piece per stripe divided every body and used up the memory for
  partial bodies, which the tests of the day did not show because their links were slow.
- The simulator showed no duplicates at 300 Mbit/s. On 48 machines they were 2.2% of the bytes: a request waits behind uploads in the
  socket buffers. The machines also showed subflows opening between members, and followers pausing 6 s at the last checkpoint for
  signers that were waiting for their bodies.
- On those machines, half as many requests in flight gave 255 Mbit/s, the default 267, and twice as many with twice the server queue 263.
  Plain TCP between all of them carried 295.

## What remains

- With key holders that were taken over, links of a few Mbit/s and one barely adequate honest peer, random workloads still break the progress
  promise: 7 of 111. Members that trickle pieces of the head run keep it, and a wait for headers does not count toward its deadline.
  Requiring a pace of 10% in 5 s made honest fleets with maximum-size bodies stampede.
- A member that was taken over can download from every other member without uploading. Nothing limits that but its share of each uplink.
