# A late head run on a slow link

## Problem

The manual named two attacks that break the progress promise, both on links that need 12 s or more for a body. A search made for
that edge (`search --workload slow --bound 100s`) failed on 196 of 1,000 seeds, from 2.6 s a body up. Many had no liar at all:
twenty slow honest peers were enough, and in one case a single one. All figures are from the simulator.

| Cause | Rule now |
| --- | --- |
| Shedding closed transfers, and assignment requested them again in the next pass | One limit on the number of transfers, for both, until the head run is complete |
| The fan-out measured fifty peers at once, so each showed a fiftieth of the link | A second trial needs room within that limit |
| Only the first piece of a body was watched. A slow peer delivered each in time, and a drain kept the adequate peer out | The gap counts all pieces, and they are exempt from a drain unless the link is full |
| A connection with a deep queue was closed while it sent the head run | It is closed afterwards |
| A challenger's connection was never closed | It may be, below the last checkpoint |

The limit is an experiment. It starts at the number of equal parts that complete the run in time. If the total rate then falls, the
senders were at their own rate, and it rises to what leaves them that. It needs no estimate of the link from an earlier time.

Failures on seeds 0 to 499. Each row adds to the one before, and most bundle several changes. Chance moves a row by about five.

| Version | Failures |
| --- | --- |
| `976faf6` | 112 |
| The limit, with bounded trials | 61 |
| All pieces count; a delivery ends a peer's turn in the order of trials | 48 |
| Pieces of the head run are exempt from a drain | 53, and six workloads with two honest peers pass |
| Challengers may be closed | 48 |
| The earliest copy stays besides the most trusted (seeds 0 to 999: 96 before) | 79 of 1,000 |

Seeds 10000 to 10999, which were not used for tuning: 196 before and 97 after. Of 48 workloads in which slow peers send valid pieces and
the adequate peer has none, 17 failed before and none after. With 120 fake members on 1 Mbit/s, 4 of 24 failed before and none after.
On 0.54 Mbit/s, 9 of 12 failed before and 3 after; those members had the fleet key.

It costs rate where every peer is slow and the link is not: 0.825 fell to 0.781 with ten Bitcoin peers of 60 kB/s, and those 48 workloads
lost up to a fifth.
The medians of `single` and `hostile` did not change.

## Wrong guesses

- That the most trusted timely copy should have the link. A liar that had delivered one body then displaced an honest copy with 2 s left.
- That a link is full when its rate is at its peak. One dripping peer is always at its peak, and no trial was allowed beside it.
- That the controller's own finding of a full link could serve. Sixteen equally slow peers look the same to it.

## What remains

Of the 97, 88 have liars that break off, never finish or send wrong bodies. Before the first commit that is unavoidable: N new liars cost
N bodies or pieces of link time under any policy. About half fail later, mostly against liars that deliver one body and break off the
next. Staying with one proven peer might help there, and was not built.

Five have floods. A member's allowance is 32 kB/s and accumulates, whatever the link. Voiding it in a long gap was not built, because
honest members announce most just when a slow site waits.
