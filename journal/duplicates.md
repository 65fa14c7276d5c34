# A duplicate must pay for itself

## Problem

At `0248ade`, duplicates had a budget of 2.5% of the delivered bytes. Real TCP at 80 ms spent all of it and gained no time, because
bodies are staged: a late run costs nothing until the link or the executor runs out of work. Four predicates decided on duplicates,
three of them for the head run alone.

## The rule

A duplicate is sent if the delay that it saves, weighted by what that delay costs, exceeds the link time of the wasted bytes.

| Delay | Weight |
| --- | --- |
| After the queued and requested bytes run out, or the backlog of a slower executor does | 1 |
| A commit gap beyond 3 s | 0.1 |
| A shorter gap | 0.002, which admits only silent and trickling replies |
| A gap beyond 10 s at the head run | Waste is free, unless the link is full |

Simulator, mean redundant ratio and mean tight efficiency of `single` seeds 5000 to 5199. Each row adds to the one before.

| Version | Redundant | Efficiency |
| --- | --- | --- |
| `0248ade` | 0.0058 | 0.959 |
| The rule, with the executor slower until its peak rate is seen | 0.0101 | 0.956 |
| The executor is slower only with a backlog; one delay pays once for all its duplicates | 0.0077 | 0.955, one violation |
| Waste by the reply's start time; no comparison of copies in slow start | 0.0067 | 0.959 |
| At `ec2e94a`, with the new controller and other changes of that day | 0.0052 | 0.964 |

Wrong guesses:

- That each late run may claim the whole delay. A thousand runs behind one queue then each bought a duplicate with the same second.
- That a queued native reply is free to duplicate, since it can be cancelled. At 267 ms the cancel came too late, and 13% of the bytes
  were redundant. It is free only if it starts a whole drain time after the duplicate ends.
- That a silent reply is free. With BBR on separate machines at 80 ms, 4.1% of the bytes were still redundant (CUBIC: only the start-up).
  Those senders pause for 0.3 to 0.7 s, and then deliver their send buffer. A proven peer now gets 1.5 s. In the simulator's main job, with
  three honest peers pausing for 0.65 s at any time, that gives 0.990 instead of 0.983. It costs up to 0.025 against liars that pulse on
  100 Mbit/s (one seed each).
- That a backlog shows a slower executor. Every late run leaves one when it arrives, and for that moment all lateness counted in full. The backlog
  must now last 2 s. With BBR through a delay line, 0.16 to 0.33% of the bytes are redundant, against 2.0% at `0248ade`. Alone, on separate
  machines, it gave 0.61% against 0.74% (one run each), so the grace time made most of that gain.

## The head run

Each request created all offers and all estimates again, so a pass took 540 ms with 999 stalling peers. It now creates them once, and
updates the estimate in constant time. The longest pass of the unit test with 1,000 peers takes 2.3 ms.

Slow valid pieces threatened the progress promise in three ways. The whole body could go to a liar, and could wait for 10 s. And
shedding closed the honest peer's connection as a competing transfer. Now only peers without pieces get the whole body, after 1.5 s if the
gap will be long, and shedding spares every copy. Of 252 workloads with an honest peer that needs 14 or 19 s for a body, `0248ade` broke the
promise in one and reached 28.9 s in dozens. `c6bc084` has at most 24.3 s.

A tarpit that had delivered one short body counted as proven, however often it broke off. Trust now has a second part, no failure in the
last minute, and the oldest timely copy of the most trusted peers is never cancelled. That ends the gaps above 30 s of four such tarpits on a
link of three times the honest peer's rate.

## What remains

[late-head.md](late-head.md) continues this.

The promise can still break when the node's own link needs 12 to 15 s for one body, and liars fill it with replies that they never finish.
Each of them costs the link time of one request before it shows. Violations in 475 such workloads, with 1 to 48 liars:

| Variant | Violations |
| --- | --- |
| Before the second part of trust | 46 |
| With it | 50 |
| And one transfer only, once the gap is critical | 53 |
| And a less trusted copy is cancelled on a full link | 56 |
| And four equal transfers count as a full link (not kept: drippers could then exclude a peer that was measured slow) | 46 |
| And a slow peer gets one piece, never two (kept) | 39 |
| And shedding aims at 15 s instead of 20 s (kept) | 43 |
| The last three together | 30 |

Smaller pieces, and a first request that is always one piece, would lower each liar's cost. Neither was built. A protocol without pieces
has no such remedy.

The scheduler did not shrink as hoped: without tests and the fleet's part, `bodies/` went from 3,611 lines to about 3,950. The controller and
assignment lost 195. The head run, the splits, the write limit and other features added more.
