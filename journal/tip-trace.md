# Where a new block's time goes on 300 members

## Problem

On 300 machines of 100 Mbit/s, release 0.5.0 brought a new block to a node in 1.13 s at the median and 2.06 s at p99. The goal is 1 s at p99.
`scenarios/fleet/tip_300_liars.toml` has that setup for the simulator, except that it loses no packet, all sites are 50 ms apart, and a third of the outside peers is in each site.
Temporary log lines in the simulator's driver recorded each request, reply and new main tip.

## The limit

- **0.085 s for the quorum.** A claim takes 20 ms to a signer, the header one round trip of 40 ms, and the second heartbeat 25 ms.
- **0.187 s for the import.** A piece of 256 KiB takes 4.7 round trips on a connection that has been idle. The sender's TCP decides that.
- **The spread, in rounds of 21 ms.** One piece needs seven rounds for 100 members. With `k` pieces from `min(k, 8)` importers, the last member starts after `log2(100 / min(k, 8))` rounds, and then needs its link for the body.

Seconds until the last of 300 members has one block, on seed 11:

| Body | Limit | `86014042` | Now |
| --- | --- | --- | --- |
| 0.25 MB | 0.42 | 0.72 | 0.64 |
| 0.88 MB | 0.44 | 0.96 | 0.71 |
| 3.6 MB | 0.62 | 1.18 | 0.94 |
| 8 MB | 0.98 | 1.66 | 1.35 |

So for 8 MB the goal is the limit itself, with no time for a pass or a request inside the site. Bodies up to about 4 MB meet it, which is 97% of these.
A run's p99 is about that of its largest block.

| Seeds 11, 12, 13; 30 to 33 blocks each | `86014042` | Now |
| --- | --- | --- |
| Each node: median | 0.69, 0.74, 0.72 | 0.62, 0.63, 0.63 |
| Each node: p99 | 1.84, 3.98, 4.45 | 1.27, 0.98, 0.91 |
| The worst block on its last node | 1.99, 4.20, 4.57 | 1.35, 1.05, 0.98 |

The old p99 is that of the first blocks after the bootstrap. Without the first three, the worst block of seeds 11 and 12 took 1.66 and 1.57 s.

## The stages

For about 1 MB, in seconds since the block was mined:

| Stage | Limit | `86014042` | Now |
| --- | --- | --- | --- |
| The signers have the header | 0.06 | 0.10 | 0.10 |
| Half of the followers have it in their main log | 0.085 | 0.18 | 0.18 |
| All pieces are in each site | 0.27 | 0.37 | 0.37 |
| Half of the members have the body | | 0.71 to 0.93 | 0.66 |
| The last has it | 0.44 | 0.88 to 1.07 | 0.73 |

## What each change gains

One site of 100 unless a row says otherwise, with seconds until the last member has the block.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| [Members disagreed on the importers](bugs/members-disagree-on-the-importers-of-new-blocks.md) | The eight lowest ids count | 1.53 after a bootstrap | 0.47, with the next row's gain of 0.1 |
| An asker estimated a holder's order from its own neighbors. Too many asked at once, or nobody for up to 0.7 s | The holder sends each member its turn, and a member has six requests in place of four | 2.1 MB: 0.95 and 1.32 | 0.80 and 0.81 |
| The last in several orders started 0.5 s late | Members with more pieces do not precede it | 8 MB: 1.50 to 1.61 | 1.29 to 1.33 |
| [A stopped importer stayed one](bugs/new-block-waits-for-a-stopped-importer.md) | Its neighbors withdraw it | 12 members: 0.54 to 1.12 | 0.26 to 0.28 |
| A source that went silent cost the timeout of a whole transfer | It is late after 0.1 s and two round trips | 12 members: 0.89 to 0.93 | 0.45 to 0.47 |
| With forged importers, each piece had its own takeover, and restarted the others' wait | One order for all pieces | 16 members: medians of 2.7 to 6.3 on six seeds | 2.3 to 2.8 on twelve |
| Clients saw a body with the next status, up to 50 ms later | The driver publishes the tip's body at once | Not measured alone | |

## Options for the turns

A model of one site, with fairly shared links, ordered connections and passes 5 ms apart. Mean milliseconds from the import until all 100 have the block:

| Whom a node asks | 1 piece | 4 | 10 | 31 |
| --- | --- | --- | --- | --- |
| By an order of its own neighbors, as in 0.5.0 | 338 | 449 | 602 | 1,323 |
| The same, with passes 1 ms apart | 331 | 441 | 596 | 1,268 |
| The same, with importers by rendezvous hashing | 335 | 453 | 681 | 1,378 |
| By the holder's turn, in another order for each piece | 262 | 376 | 566 | 1,226 |
| By the holder's turn, in one order | 262 | 330 | 515 | 1,108 |
| **The same, after members that have as few pieces** | 262 | 332 | 526 | 1,136 |
| Soon, and a holder with two uploads refuses | 227 | 286 | 448 | 1,104 |

The chosen rule equals the one above it in the model. It wins when a node overestimates a hop threefold (1,036 against 1,212 ms for 31 pieces), as it does while its transfers share the link.
Refusals are the best, and were not built: a server does not see when a piece has left its link, and a client of 0.5.0 takes `Busy` for a failure.

## Wrong guesses

- **The passes' 5 ms would add up over the hops.** They cost 1 to 4%.
- **A holder that lies about the turn made forged importers slower.** Ignoring its turn changed nothing. The cause was the takeover of one piece at a time.

## On processes

Members in network namespaces, with `tbf` at 100 Mbit/s, and 12 outside peers at 40 ms of which four lie. The peers add that delay themselves, so imports have no slow start.
Three alternating runs of about 15 blocks, on four cores of a machine with a load of 60 to 250. Seconds until a member's event stream has the body:

| Members; queue | Median before | After | p99 before | After |
| --- | --- | --- | --- | --- |
| 14; 6 ms | 0.40, 0.43, 0.43 | 0.40, 0.43, 0.41 | 0.86, 0.83, 0.89 | 0.83, 0.75, 0.83 |
| 30; 50 ms | 0.55, 0.55, 0.57 | 0.50, 0.46, 0.49 | 1.51, 1.38, 1.32 | 0.97, 0.86, 1.28 |

Packets had 9,000 bytes. In the first row only the older binary was a release build. Twelve members, half of them of release 0.5.0, had 0.40 and 0.76 s in one run.
An earlier pair of runs with 30 members, packets of 1,500 bytes and a load of 240 was slower with the change: 0.78 and 2.50 s against a release build's 0.70 and 1.83 s.

## What remains

- The simulator's median for the old code is 0.4 s below that of the machines. Their packet loss, their single cores and their sampling four times a second are candidates, and none is traced.
- A signer asks for a skeleton before each new header, which costs a round trip of 0.04 s.
- Most followers ask an outside peer for the header once the quorum has named it, which costs another. Fetching it from the site's signer on its first heartbeat would overlap that with the second.
- Pieces of 64 KiB would save two round trips of slow start, and most of the seven rounds. They need a second piece length on the wire.

## The question for a cluster

On 300 machines a new block took three times as long at p99 as in the table of 0.5.0, against the simulator's gain. The harness has changed too.
Is the code slower? Three sites of 40, with both versions in turn on the same machines, answer that.

| Three sites of 40, same seed, one run each | Release 0.5.0 | `71e4f0de` |
| --- | --- | --- |
| A new block reaches a node: median; p99 | 0.85 s; 4.18 s | 0.66 s; 2.39 s |

So the new code is not slower at that size, and both miss the goal of 1 s. [The figure of 300 machines](where-the-time-goes.md#the-fleet-with-the-header-relay) stays unexplained.
That run lacked the echoes that kept idle tunnels open for 0.5.0, which is an untested guess at the cause.
