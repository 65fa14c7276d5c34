# Assigning bodies: least laxity, measured credit, few flows

The measured policy alternatives are in [scheduler.md](scheduler.md). This entry covers the rest.

## Problem

A full link gives each connection an equal part. With 45 peers sending on 1 Gbit/s, an 8 MB body
takes 2.7 s from any of them, against a target of 2 s for the longest commit gap. Slow and lying
peers must still be used, because in a peer-limited sync they are part of the bound.

## Choice

Each peer takes the run with the least laxity that it can deliver in time. Large bodies start
seconds early, so their transfer time is hidden. In the simulator the first version reached 0.981 on
`main_1gbit`, with a longest gap of 1.3 s and 0.04% duplicates.

Rejected on paper: using only the fastest peers until their summed capacity exceeds the link. Rates
measured on a full link are all equal, so it needs a remembered peak rate, and liars that were once
fast could then keep everybody else idle.

## Later changes, each by itself

All are simulator runs, with one or two seeds.

| Change | Workload | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Reserve memory for faster peers before giving any to slower ones | 64 MiB budget, 8 MB bodies | 0.400 | 0.387 | No |
| Rank barely measured peers optimistically | The same | 0.400 | 0.400 | No |
| While memory is short, measure one idle peer at a time | The same | 0.400 | 0.48 | Yes |
| | The same, ten times as long | 0.407 | 0.79 to 0.83 | |
| | The same with drip peers, where the fastest peers had been found by luck | 0.917 | 0.85 to 0.88 | |
| At most 50 peers send at once | 500 peers | 0.72, gap 8.5 s | 0.83 to 0.85, gap 1 s | Yes |
| Pause cheap branches in turns of 1 s, then of 3 s | `cheap_header_flood`, first commit | 20.8 s | 16.5 s | 3 s |

On real processes the 500-peer run went from 0.795 to 0.962. Tripling the window for Bitcoin's
one-block requests changed nothing (0.227 and 0.220 on `starvation.toml`), and was not kept.

## Wrong guesses

- With room for five bodies, slow peers seemed to be holding the slots. The trace showed that the
  slots were with the third to seventh fastest peers. The two fastest had been measured once, while
  34 header probes shared the link, and were never asked again.
- Closing all other flows when the head block is slow on every peer was meant for a slow local link.
  After a partition it kept a drip peer as the only flow, and ignored the returning honest peers for
  54 s. The mode now expires.
