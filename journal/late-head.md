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

## The primary copy

The version above (`4060cb1`) still failed on about 93 of 1,000 seeds, half of them after the first commit. The guess was that those were
avoidable, because the node then knows a peer that has delivered. That was mostly wrong: the peer that had delivered was a liar. Only in
10 or 11 of 1,000 seeds had the honest peer delivered a body or a piece before the failing gap.

The limit on transfers, the two-part trust and four estimates per slot were replaced by these rules:

| Rule | Failure that it answers |
| --- | --- |
| Trust counts deliveries up to 3, and a failure sets it to -2 | One delivery made a liar the equal of a peer with ten |
| The *primary* copy is the oldest of the most trusted that can be in time, and keeps its rate | Two copies that were both protected halved each other |
| The link's rate outlasts the head run, and limits which transfers start | After each commit seven transfers started, to be closed 2.5 s later |
| A peer's own rate is recorded only while the link does not limit it | A peer that was measured among forty looked too slow |
| Equal peers are asked one at a time, in random order | Liars are free to be the nearest and the fastest, and then win every race |

Simulator, `search --workload slow --bound 100s`:

| Seeds | Failures at `4060cb1` | After | Median efficiency |
| --- | --- | --- | --- |
| 25000000 to 25000999, used for tuning | 84 | 78 (`15f3305`) | 0.73 to 0.79 |
| 25100000 to 25100999 | 101 | 83 (`15f3305`) | 0.73 to 0.78 |
| 25200000 to 25200999 | 93 | 88 (`5d97a8d` without its last condition) | 0.77 to 0.79 |

| Failures in the second range | Before | After |
| --- | --- | --- |
| The honest peer had delivered | 10 | 3, of which `5d97a8d` fixes two. The third (25100446) has 25 members that were taken over |
| It had not, and liars break off or send wrong bodies | 75 | 59 |
| It had not, and peers flood or are slow | 16 | 21, of which 17 have floods |

The gain in the total is small, and the code grew from 847 to 1,128 lines. The steps below are on the first 500 seeds, where `4060cb1` has 47
failures. Each adds to the one before, most bundle several changes, and chance moves a row by about five.

| Version | Failures |
| --- | --- |
| Trust, the primary copy, and a budget of spare bytes | 60 |
| A shorter deadline for an untrusted copy; the limit holds between two runs | 58 |
| A budget of spare rate instead. Bytes let short transfers use up the time that a failure needs | 53 |
| Random order; the run's length from its first reply; pieces from several peers at once | 39 |
| Fewer rules: one backup copy, and no probe timer | 45 |

### What no scheduler can do

Let N liars behave like the honest peer until the last byte of a reply. A reply takes the link T, and the honest peer needs H for a body.
A gap has room for k = floor((30 s - H) / T) failed replies, in series or in parallel. Nothing orders the peers, so the honest one is among
the first k + 1 with probability (k + 1) / (N + 1). For 16 liars, T = 8 s and H = 16 s that is 2 in 17. A liar that first delivers any number of bodies
moves the same loss to a later gap.

A model of these workloads gives the floor. Its scheduler knows every peer's rate, has no round trips, meets no floods, stays with a peer
that delivers, and otherwise draws at random. It fails on 36 and 38 of 1,000 seeds in the first two ranges, half of them after the first commit. So about
half of the remaining failures are not forced. They come from floods, from the 1.5 to 2.5 s before the link is known to be full, and from the
0.5 to 1 s that each trial of a slow peer takes.

Small first requests were not built. The smallest verifiable unit is a piece, or on Bitcoin a body. Header replies are smaller, and every liar here answers them.

### Wrong guesses

- That a peer with an unknown rate may be assumed to fill the link. Each of 333 drippers then blocked the next trial for a second, on a link of 10 Gbit/s. It
  holds only while the link is full.
- That a full link is easy to confirm. A closed transfer was replaced at once, the total stayed, and a link of 1.4 MB/s was held at 88 kB/s for a minute
  (`single` 25000077). Nothing starts during that experiment now, and one transfer probes every 15 s.
- That every experiment without a gain should withdraw the confirmation. On really slow links the mass trials that followed raised the failures from 76 to 85.
- That more than one backup copy helps: 76 failures with either.

### Floods

These were traced and not fixed. Members keep 32 kB/s each whatever the link, because honest members announce most just when a slow site waits.
Sixty other flooders take 9 s to be noticed on 0.9 Mbit/s, and a starved node dials them again after 1 s (25000040). Postponing that dial
while a timely copy arrives was not built.

## A link that collapses

When the link fell from 200 to 4 Mbit/s, its estimated rate took over 20 s to follow. Meanwhile the link looked idle, so each of 16 honest peers was recorded as slow, and all were asked for the same piece at once.

Two changes were tried on real processes, for 55 s after the fall. *Reset* voids the link's rate and those of the sending peers once the total has fallen to a quarter while the transfers remain.
*Bound* allows only the copies that the link carries in 3 s beside an arriving one, unless it is idle.

| Variant | Longest gaps, native | Bitcoin |
| --- | --- | --- |
| None | 12, 13, 14, 18, 21, 23, 24, 37, 55 s | 21, 36, 49 s |
| Reset | 12, 17, 24, 26, 36 s | |
| Bound | 15, 19, 22, 54, 55 s | |
| Both | 8, 9, 11, 11, 12, 15, 15, 19, 23, 25 s | 16, 16, 24 s |
| Both, with the bound only on a link that has proved to be the limit (kept) | 13, 13, 14, 16, 16, 18, 24, 24 s | 16, 19, 22, 37 s |

Without that condition, only three of eight slow peers had a trial within 8 s on a fast link.

The gap of 37 s shows that the Bitcoin protocol, which cannot cancel a request, can still break the promise. [Bug 462](bugs/462-honest-peers-fill-a-slow-link.md) is unchanged.

## The link's rate after a collapse

Debug logs of the Bitcoin runs with long gaps all had a wrong rate for the link. It was the highest total ever seen, and fell only when one sample proved a collapse. That sample often had
one transfer with most of the bytes, and then the rate stayed at 25 MB/s. Where it did fall, the burst after a repaired loss set it to 0.61 MB/s on a link of 0.46. Either way
the link looked idle, each peer was recorded as slow at its share, and so cheap to admit.

Real processes, 16 Bitcoin peers, 60 s after a fall from 200 to 4 Mbit/s. Each row includes those above it, from the third on.

| Variant | Runs | Longest gaps: median, two worst |
| --- | --- | --- |
| Before | 8 | 19; 26, 30 s |
| No peer's rate is recorded on a full link with more than four transfers | 5 | 14; 14, 15 s |
| Also, no transfer starts while the head run's measured pace is too slow (alone: 15; 16, 18 s) | 10 | 11; 21, 41 s |
| A mean over 2 s caps each rise of the link's rate (dropped) | 12 | 12; 27, 29 s |
| A collapse counts the senders, not their shares | 14 | 12; 38, 41 s |
| The rate falls to the mean of 1.6 s of many transfers, unconfirmed if that halves it (kept) | 14 | 11; 15, 19 s |

Five runs were too few to judge a variant: one run in seven took the bad path. A cap at every update made a simulated peer look too slow, because a closed connection's bytes are never counted.
So the rate falls only if the link would otherwise look idle. Of the `slow` seeds 41000000 to 41000299, 23 failed with the cap at every update, and 29 in 0.4.0.

A collapse kept an earlier confirmation at first. In `mixed` seed 70000711, trickling liars caused one while the honest peer reconnected, and that peer was not asked for 30 s. A collapse now
withdraws the confirmation. With that, 12 real runs had gaps of 7 to 13 s, and 25 of the `slow` seeds failed. The experiment that confirms a slow link still accepts an unchanged total as proof,
which one trickling sender can supply.
