# Testing a commit rule that reads the clock

## Problem

Release 0.1.0 passed 350,000 simulator seeds and 1,920 audit races, and still committed a 101-block fork whenever only liars were
reachable. The tests had been narrowed to the design: no fault cut off the honest peer once a liar had a deep fork, and a node always had
slots for half of its addresses. The liars were also unlike miners. A fork had a length and no cost, and every chain ended on 2025-01-01.

## Timestamps of generated chains

The work rule accepts a chain that has stopped for about 0.9 of its confirmation time at depth 100.

| Option | Result |
| --- | --- |
| Inject a clock into the daemon | Rejected: the testbed would no longer run the product as shipped |
| 1 s blocks, growing in every run | A stopped chain passes for only 88 s, and every scenario would need growth. Kept as `target_interval`, for the forger tests |
| 600 s blocks that end at the start of the run | Chosen. A chain passes for 14 h at depth 100, and 52 min at depth 6 |
| Cache body roots apart from headers, so that a new tip time costs only mining | Not built. Rounding the tip time to 20 min lets consecutive runs share the cache |

Three things followed, none of which the first plan had:

- A clock allowance of 12 intervals fails every depth below 11, even at a fresh tip. The rule now caps it at a quarter of the confirmation time.
- Blocks that appear every 500 ms on a 600 s chain would raise the difficulty, and so the depth in work. Such chains have `max_difficulty`
  equal to the honest difficulty.
- A fork from genesis began in 1970. It was too stale to threaten anything, and a heavier one stalled 3 of 21,000 seeds. It now starts with the honest chain.

## The forger

It makes 32 attempts per honest block's work, from one random sequence that is indexed by time. Independent luck for each fork point was
the first idea for restarts, but that gives a liar 300 times its budget. With one sequence, choosing the fork point in hindsight is an
upper bound on every restart rule and costs no extra work.

Spacing every block four intervals apart was the first way to lower the difficulty. One late timestamp just before each retarget is
better: 101 blocks then cost the work of 8. The first trial with that fork passed against 0.1.0, because the run reached its target
height on the fork's first 32 headers and ended. The fork is now shown whole.

## What the harder tests found

| Finding | Rate | Where |
| --- | --- | --- |
| With a full spool quota, a heavier unsigned fork kept the signed chain out forever | 5% of `signers` seeds | Node |
| The hold ended early while the honest peer had not yet reached a shallow fork | 34 of 21,000 `forks` seeds | Node |
| A backfill never ended | 1 in 7,000 `quarter-rate` seeds | Node |
| 31 tarpits held the head block for over 30 s | 1 of 1,500 `mixed` seeds | The first scheduler |
| An empty payload waited for the next frame on its connection | 3 of 1,500 `mixed` seeds | Simulator. It was first blamed on the scheduler |
| Scripted peers sent each signature once, though the protocol repeats them | 5 of 4,000 race seeds | Test peers |

The fake member first announced and withheld bodies but never volunteered as an importer, so it owned no stripe. Once it did, 30 simulated
nodes in three sites fell from efficiency 0.94 to 0.17 with three such liars per site, and to 0.18 with one that invents 16 ids (`227f9fd`).
At `c9d3aaa` the first case has recovered to 0.73, and `mixed` 1007643 below passes.

The sweep of `dfb2e45` in [the simulator's figures](earlier-figures.md#simulator-sweeps) left these open:

| Failure | Seeds |
| --- | --- |
| With a spool quota of 0, headers sent twice miss the deadline of the hold, and the fork is committed | `forks` 2007050 |
| A node at the tip reports `header_unavailable` | `forks` 2005446 |
| With a small spool quota, the signed chain is fetched and discarded repeatedly | `signers` 1001359, 1001908 |
| A node that has committed every signed block reports a missing header of an unsigned fork | `signers` 1007199 |
| False importers slow a lone node to under 1% of its honest peer's rate | `mixed` 1007643 |

In five more `forks` seeds the hold ended while a connected honest peer was sending at its full rate. The pace counted only new headers, and the
node itself had asked for other bytes: in four, a request that it then withdrew, and on Bitcoin, a first reply of which 98% was known. Withdrawn bytes now
count like known headers, up to one stride, and a Bitcoin proof's clock starts when its fork is located. All five pass, and six simulated main jobs
are unchanged. The first form restarted that clock in every pass before the fork was located, which let bare claims hold for 24 s; 23 of
15,000 fresh seeds showed it. Counting every byte of a challenger was not tried: by the pace formula, each `low-work` liar would then hold the main job for 13 s.

The audit then found a liar that sends two headers a second and held commits for 11.6 s after every start: it was credited with 128 headers of
its branch that another peer had delivered. A node that restarted every few seconds never committed. A challenger now earns only its own share, and
the longest gap in eight such runs is 13.5 s. Storing the deadline across restarts was rejected: a restart also drops the honest peer's partial proof,
so the fork would win. A crash loop faster than the hold therefore still commits nothing.

Of 200 audit races at that commit, none committed a fork. One `native_race_restarts` run had a commit gap above 30 s, outages included.

## Seed replays

36 tests replayed the seed number of an earlier failure. None asserted that it reached its case, and a new scheduler gives each seed another
run. Those about leases, dial rounds, slot trials and the slow-link mode went with their mechanisms. The others are directed scenarios that
assert their precondition, or small random races that check a coverage mark. The precondition showed at once that one of the four existing
hold races had ended before its interruption.

## The sweep at `401cfbd`

At `dfb2e45`, `third-rate` forged 1 of 100,000 seeds, `forks` 9 of 38,750, and `signers` had 38 other failures. The same counts are now 0, 4 of
40,000, and 154. All 1,200 process trials pass. These seeds fail and have not been traced:

| Failure | Seeds |
| --- | --- |
| The hold loses to a lighter fork | `forks` 3004470, 3011587, 3031129, 3031506 |
| A commit gap above 30 s | `quarter-rate` 3035714; `mixed` 3013145; `signers` 3004769, 3022692, 3048654 |

Two ways to lose the hold are known from reading the code. An honest peer that shared a branch loses its pace when the main supplier leaves.
A heavier Bitcoin chain that is not longer gets no time to locate its fork. The pace test has more special cases than one mechanism should.
[hold-without-pace.md](hold-without-pace.md) replaced it, and traces the `forks` seeds.
