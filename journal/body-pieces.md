# Large bodies in pieces

A whole 8 MB body came from one peer, was lost if that transfer was cancelled, and could not be relayed
until it was complete. A fleet of 20 nodes at 50 Mbit/s had commit gaps of over 30 s with no liar.

## Design

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| Proof | The BLAKE3 chaining values of all pieces, in every reply: 0.05% for a 1 MB body and at most 0.4% for 8 MB. Headers are unchanged | Merkle paths to 16 KiB chunks, as in Bao: a streaming decoder, for a granularity that the scheduler cannot use |
| Scheduling | A range of pieces is a slot of the window, so hedging, refusals and relay selection apply unchanged | A bit set in the body's slot, whose requests would no longer be duplicates of each other |
| When to divide | At the request, by that peer's rate | Always: a fast link would pay a copy and a second hash for every byte |
| Partial bodies | One buffer in memory, within a third of the budget. Each reply has its own buffer and is copied after verification | On disk, which needs a new store format. Receiving in place, where a liar's duplicate could overwrite verified bytes |
| Serving | Cache the hashes of 1,024 bodies, and read and check only the requested pieces | Reading the whole body for each request: 32 times the disk traffic |

## Bitcoin

A Bitcoin header commits neither to the length nor to byte ranges. Pieces are therefore served only from
verified bodies, which makes each reply's hash list its sender's claim about the whole body. If two
claims differ, the body is fetched whole and the false claim is banned. Forwarding unverified pieces was
rejected: a liar could call itself a relay, and nobody could be banned.

At first a liar spoiled one more body with each request until that verdict. Now neither party of a dispute
gets requests for pieces meanwhile. In `false_pieces.toml` on Bitcoin (simulator, six seeds) that lowered
the mean redundancy from 6.7% to 4.0%.

## When to divide

Simulator, seeds 11 to 16: median efficiency, and the longest commit gap. "Slow link" is 50 peers behind
60 Mbit/s; "slow peers" is 50 peers with 100 Mbit/s in all. Bodies are lognormal, 1 MB up to 8 MB.

| Divide if a body takes | Main job, 1 Gbit/s | Slow link | Slow peers | Fleet of 20: seeds with a gap over 30 s |
| --- | --- | --- | --- | --- |
| Never | 0.983, 1.2 s | 0.992, 9.2 s | 0.844, 10.2 s | 6 |
| Over 2 s | 0.982, 0.8 s | 0.989, 8.7 s | 0.881, 7.0 s | |
| **Over 1 s** | 0.982, 0.8 s | 0.991, 10.9 s | 0.882, 6.7 s | 2 |
| Over 0.5 s | 0.982, 0.8 s | 0.991, 10.9 s | 0.884, 6.7 s | |

The threshold hardly matters. The fleet column predates the current relay policy; pieces alone were not
enough there.

## A wrong guess

Striping was expected to follow from the slots alone. It did not: assignment judged a slot by its whole
length, so a slow peer chose the largest distant body, took one piece, and chose another. Twenty peers of
200 kB/s needed 25 s for the first 8 MB block, where 2 s would do. Assignment now judges the part that
one request takes. The same seeds, on a later scheduler:

| Judged by | Main job, 1 Gbit/s | Slow link | Slow peers |
| --- | --- | --- | --- |
| The slot | 0.985, 0.7 s, 381 MB buffered | 0.992, 3.1 s, 183 MB | 0.901, 6.9 s, 669 MB |
| **The request** | 0.988, 0.8 s, 341 MB | 0.992, 2.4 s, 86 MB | 0.951, 3.3 s, 201 MB |

## Slow pieces among peers without pieces

Only a peer with pieces can complete a divided body. Sixteen liars at 30 kB/s therefore opened bodies faster than they finished them, and each
waited 4 s as the head before it was requested whole. With 34 honest Bitcoin peers on 100 Mbit/s the link fell to a tenth, which broke `idle_link`.

Bodies are now divided only while the peers with pieces have most of the supply, and a divided head run is requested whole at once if that is faster.
Efficiency in the simulator, one seed, by the rate of each liar:

| Divide if the peers with pieces | 30 kB/s | 60 kB/s | 200 kB/s |
| --- | --- | --- | --- |
| Exist (`4060cb1`) | Violation | 0.771 | 0.965 |
| Are together as fast as the best other peer | 0.971 | 0.779 | 0.921 |
| **Are together as fast as all others** | 0.971 | 0.978 | 0.983 |
| The same at `15f3305`, with other changes to assignment | 0.962 | 0.987 | 0.990 |

On processes, `scenarios/waste/slow_pieces.toml` has 0.982, 0.981 and 0.981 at `15f3305`, with gaps up to 3.2 s.

With one honest peer of 53 kB/s, sixteen liars of 12 kB/s and bodies of 1 MB, the supply is 245 kB/s, and the bound counts exactly that. For 18 blocks it is 73 s.
A node that knew the rates would take four bodies from the honest peer and one from each liar, in 83 s, which is 0.88. No gap can be shorter than the honest peer's 18.9 s,
because a piece takes a liar 22 s.

| Blocks | `4060cb1` | `15f3305` |
| --- | --- | --- |
| 18 | 0.19, gap 22.5 s | 0.70, gap 20.4 s |
| 98 | 0.22, gap 22.3 s | 0.73, gap 21.2 s |

The old limit closed the liars' transfers in every gap, to test whether they slowed the honest peer. Its rate is now remembered. What is still lost was not
isolated. The figure for 18 blocks moved between 0.41 and 0.85 with small changes to the rules.
