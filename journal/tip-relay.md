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
