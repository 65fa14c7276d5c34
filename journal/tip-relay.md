# New blocks: a tree that forms for each piece

## Problem

Relaying ended 16 blocks before the tip, so every node fetched each new block from the sources. With 45 processes in three sites on 100 Mbit/s and
1 MB blocks, 0.4.0 brought 12 to 19 copies into a site of 15. The last node had a block after 1.2 to 1.3 s at the median, and after up to 9.5 s.

## Roofline

A link carries 1 MB in 80 ms. With `k` pieces and `n` nodes in a site, one source needs `(k + log2(n + 1) - 1) * 80 / k` ms: 140 ms for 15 nodes and
four pieces, 190 ms for 100 nodes, and 320 ms for 15 nodes without pieces. Each of about five hops adds an announcement, a request and two passes, about 10 ms. A follower
waits for a second signer's heartbeat before it starts, which is 50 ms if sites are 50 ms apart. So about 0.25 s is the limit for 45 nodes.

## Prior art

| System | How it spreads data | What carries over |
| --- | --- | --- |
| Plumtree | Pushes along a spanning tree, and announces on the other links. A duplicate prunes a link, and a missing message grafts one after a timeout | Repair by announcement. One tree leaves the uplinks of its leaves idle |
| gossipsub | Pushes to a mesh of about six peers. Version 1.2 withdraws interest in large messages, and the draft of 2.0 announces them instead of pushing | Large data should be announced, since one duplicate costs more than a round trip inside a site |
| Turbine | Splits a block into shreds, each with its own tree over a known list of nodes, and adds erasure codes | Pieces with different roots. Members here have no common list |

## Options

A model of one site with fairly shared links chose the rule; milliseconds until all have the block, as the median of 21 seeds (3 for 100 nodes):

| Whom a node asks | 15 nodes, 4 pieces | 15 nodes, 1 piece | 100 nodes, 4 pieces |
| --- | --- | --- | --- |
| Any holder, at once | 372 | 1,212 | 674 |
| Any holder, after a random delay | 372 | 768 | 572 |
| A holder in whose order it is first among those that lack the piece | 290 to 316 | 592 to 656 | 522 to 542 |
| Its parent in a binary tree, with a standing request | 314 | 566 | |

Sixteen pieces gave 242 ms with any holder. That needs a second piece length on the wire, and was not built.

The last two were built. Simulator with the overlay, a step of 2 ms and one seed; seconds until all nodes have a block, at the median and for the worst block:

| Design | 45 nodes in three sites | The same with 4 killed and 4 paused | 100 nodes in one site |
| --- | --- | --- | --- |
| Turns | 0.47, 0.50 | 0.47, 3.33 | 0.52, 0.57 |
| A fixed binary tree with standing requests, repaired by turns (`880008a1`) | 0.61, 0.82 | 0.61, 1.75 | 0.61, 0.89 |

Turns stay. A fixed tree waits for a parent that is busy with another piece, replies on a connection are ordered, and nodes that see different
members build different trees. The tree's server polled for the piece every 10 ms, and it was not run on processes.

So no piece is pushed unasked: an announcement and a request cost one round trip inside a site, and keep the rule that memory is reserved first.
The election, the pieces and the deadline of the head run are those of the bootstrap. Its ranking and its failure detector need rates, which a node at the tip lacks, so they remain separate.

## What each part gains

| Part | Without | With |
| --- | --- | --- |
| Importers, turns and announcements without a wait; 45 processes on an idle machine, three runs each | 1.14 to 1.17 s, 11 copies | 0.41 to 0.43 s, 1.1 to 1.5 copies over 11 blocks |
| Two backup senders of each signer's statements, together with a preference for the site's own sources; the worst block with paused members | 3.33 s | 0.62 s |
| One asker for each holder in place of two, and twice the wait for more; 45 simulated nodes | 0.36 s | 0.43 s, so it was dropped |

## Wrong guesses

- **The 3.3 s were a paused relay.** They were a paused sender of heartbeats. A follower had paused all its other senders, and did not learn of the block.
- **Turns would shorten the start of a bootstrap.** For 100 nodes on 20 Mbit/s the 95th percentile stayed at 1.51 to 1.55 times the bound.

## What remains

[The trace of 300 members](tip-trace.md) changed the turns and the election.

- A site without a source waits for TCP's slow start on an idle connection, about 0.2 s at a round trip of 50 ms.
- On processes, faults were run only on five shared cores: kills, pauses, a cut site, wipes and a dead signer within 44 s. Two runs had medians of 0.60 and 0.63 s.
  Their worst blocks took 0.8 s and 2.7 s, the latter just after the wipes.
