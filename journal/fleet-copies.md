# Copies into a site: probes, fallbacks and the last blocks

## Problem

On 300 machines with lossy links and 50 outside peers, each block entered a site 3.8 times. A log of each node's bytes by its state and by the
sender's role showed why, in the simulator and on 36 processes with shaped links.

| Cause | Evidence | Change |
| --- | --- | --- |
| Each importer, trial and fallback probed every source, with stripes of other importers | 3.1 of 6.5 copies on processes came from sources that had yet to deliver | Three probes at random, and more only while the working sources do not cover the node's share |
| A fallback kept itself alive. Its transfers from outside took the link, so members never delivered the 60% that ended it | 2 to 4 of 40 processes were unsupplied for 30 s, beside 60 stripes that their site held | It ends unless members deliver under 5%, and lasts longer if it must resume. It skips common stripes |
| Bursts after a loss raised the estimate of the link to 1.1 to 1.3 times its rate, so 85% of the link looked like a failure | Fallbacks all through a run | Under 70% starts one only if the site lacks stripes to give |
| Loss made honest members look slow, so importers took over stripes that those held | 0.55 copies | While the site has enough to give, any holder counts until 1.5 s before the stripe is due |
| Requests paused at the last block that could be committed, until every lower body was written | The links fell to two thirds for 4 s, and members fell back | The pause ends up to 6 s earlier, once those are in the site, and the later blocks rank last |

## What each part gains

One run each, beside other jobs. *Processes* is 36 members of one site at 20 Mbit/s with queues of 15 ms, 33 honest and 9 lying outside peers, and about 100 MB of chain.
Their six cores were saturated, and the first 10 s take a third of the copies, so only the differences count.

| Variant, each added to the one before | Copies into the site, on processes |
| --- | --- |
| Before | 7.9 |
| Bounded probes, and the rules for fallbacks | 3.3, 3.1 |
| Any holder counts | 2.6 |
| A chain of 140 MB; members count as failing only on a half idle link or under 5% | 2.4, 2.5; 1.4 to 1.7 between 10 and 50 s |

Without the last rule, a run that shared its cores with a compiler took 4.5 copies: importers whose own transfers crowded out the members fell back, again and again.

In the simulator, `outside_300.toml` with 120 nodes and 600 blocks went from 2.22 to 1.32 copies into a site, and from 4.4 to 2.3 copies from outside.

## Many slow outside peers

The same scenario with 60 nodes, and 34 honest peers that together have little more than one link. Each duplicate then delays the whole fleet. The median height after about 42 s:

| Variant | 4 Mbit/s each | 1 Mbit/s each |
| --- | --- | --- |
| Before | 7 | 2 |
| The changes above | 73 | 2; on one seed no commit in 30 s |
| Later probes take distant stripes that the node imports anyway, and three measured sources can show an overload | 251 | 8 |

At 1 Mbit/s no peer is adequately fast, and the fleet still gets about a quarter of what its peers could give it.

## Limits

At `5e781c8f`, which also imports headers once into a site, against `86014042`. One run each; the simulator's step is 40 ms.

| Run | Before | After |
| --- | --- | --- |
| 24 processes with queues of 6 ms and 33 outside peers: copies into the site in the steady state | 2.40 | 1.43 |
| `outside_300` with 120 nodes and 600 blocks: copies into a site; from outside | 2.22; 4.36 (seed 1) | 1.23; 1.92 (seed 7) |
| The same with 200 nodes and 300 blocks, of which 100 nodes are wiped at the tip: copies into a site, over both downloads | 7.0 | 1.9, and 2.0 on a second seed |
| Its longest gap | 19.9 s | 20.4 s, with all three signers wiped; 4.6 s with one |
| `false_importers` with 1,200 blocks, seed 7: 95th percentile over the bound | 1.52 | 1.55 |
| `cold_1000`, seed 701: last node; longest gap | Not run | 16.3 s; 3.2 s |

## What failed

- **A higher rate below which sources count as overloaded.** With 60 nodes and 34 peers of 1 Mbit/s, 4 and 16 times that rate gave 14 and 25 blocks in 45 s, against 7 and a possible 190. With peers of 4 Mbit/s, 16 times gave 166 against 251.
- **Comparing with the peak of a longer mean,** which ignores the bursts. A site with forged importers never fills its links for that long, and took 1.9 times its bound instead of 1.4.
- **Judging a fallback's gain against the mean rate.** The same site took 1.7 to 1.8 times its bound instead of 1.5, and lossy links gained nothing.
- **Judging members against the rate that the last fallback reached.** Slow sources gained nothing, and single nodes among forged importers took 2.1 times the bound.
- **No pause at the commit limit.** With 25 blocks to commit and 100 above them, the last commit came 15% later, and a member reported a stall.
- **Letting three measured sources stand for untried members too.** 18 nodes with bodies of 10 s broke the progress promise on five of six seeds.

## Wrong guesses

The report blamed the count of connected members, which understates a large site, and proposed to estimate the site from the importers' ids. A member that was taken over
can invent those, and so could postpone every trial. Once a trial cost three probes, all trials together took under 0.1 copies in the simulator, so no estimate is needed.

## What remains

- On lossy links, importers still take over about 0.3 copies that their site holds.
- The first blocks still need about 3 s to spread; see [where a cold start loses its time](fleet-scale.md#where-a-cold-start-loses-its-8-s).
- With outside peers of 1 Mbit/s, members miss the head run's deadline together, and then close connections "to free the local link" although it is idle. In 45 s on 60 simulated nodes, the head run's
  limit on transfers closed 958 connections, and the rule on unrequested input closed 104, all of those to outside peers. After only the first table's changes, they closed 3,324 and 658 in 30 s.
  The first rule takes equally slow transfers for a full link. It was not counted how many of its connections were to members.
  A count of messages shows the cause of the low rate: the peers start 30 to 180 MB of replies in each 5 s, and can send 21. Most is cut off by those closes.
  By the code, a member whose sources recover leaves the overloaded state, and then falls back, because its site supplies under a quarter of its link. No rule limits how many members do so.
