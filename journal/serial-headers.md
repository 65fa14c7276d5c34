# Headers without skeletons

## Problem

On the Bitcoin protocol a node received 617 MB for 75 MB of headers. A peer's pin moved only with its own
replies, so every peer fetched a batch each 1.5 s. And with a sparse anchor the link idled for one round
trip per 2,000 headers before the first body.

Figures are from the simulator: 200,000 blocks of 3,750 bytes, 100 Mbit/s, skewed peers with 300 Mbit/s in
total at 150 to 300 ms, and the anchor at 90% (`stale`: checkpoints up to 10%).

## Fetching each header once

The fastest peer gets the front. The others are asked for one header, with its hash as the stop hash, which
verifies their chain for 81 bytes. Gaps between checkpoints are fetched in parallel whatever their length;
only the peer that began a gap continues it, because a liar's last hash is unknown to honest peers.

| 50 peers, seed 1 | Copies at 168a85a | Copies now | Efficiency at 168a85a | Efficiency now |
| --- | --- | --- | --- | --- |
| `min-work` | 8.4 | 1.25 | 0.71 | 0.92 |
| One checkpoint | 8.4 | 1.46 | 0.71 | 0.93 |
| `stale` | 21.2 | 1.31 | 0.68 | 0.83 |

With 50 equal peers the copies are 1.01 to 1.02, and 201,600 headers at 100 ms take 10.5 s in series, 3.0 s
with 8 checkpoints and 1.0 s with one every 2,016 blocks. The excess with skewed peers is mostly trials,
which are capped at 40 batches.

| Wrong guess | What happened | Now |
| --- | --- | --- |
| A peer's last batch time is its speed | One batch behind bodies ruled the best peer out for good, and the front stayed on one with half its pace | The estimate returns to the best time, with a half-life of 2 s |
| Fan-out can double every 0.25 s | That is less than a round trip here: 1.8 to 1.9 copies | Every two round trips |
| Random peers suit a repair | One honest peer among 500 silent ones was not asked within 30 s | Peers take turns, those that answer first |

## Bodies below the anchor

Putting the unanchored leader in the main log was rejected on paper: it would be served and trusted after
a restart, and each change of leader would copy it. Instead the body window reads through a pin into the
spool, along the chain that most outbound peers have. Native header sync already fills the link (0.98 on
the same workload), so it does not prefetch.

| `min-work`, 20 peers, seeds 1 and 2 | Efficiency | First commit |
| --- | --- | --- |
| No prefetch | 0.75, 0.71 | 20.6 s, 24.6 s |
| Prefetch, paused once headers are 20% late | - | Over 30 s. A full link halves the header pace, and the effect outlasted the pause by 15 s |
| **The same, with a window of bytes in flight that shrinks on each delayed batch** | 0.93, 0.93 | 23.2 s, 29.0 s |

- Comparing a batch with the best of all peers took a more distant peer for congestion: 0.77 on one seed,
  and 0.93 against the sender's own best.
- Above a stale checkpoint the work rule waits for at least half of the remaining headers. Without the
  window there, efficiency was 0.95 with 20 peers, but 50 peers had a commit gap above 30 s.
- The first commit is up to a quarter later. Where the headers alone take over 25 s, so that no peer is
  adequately fast, it can come after 30 s.
