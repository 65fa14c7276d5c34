# Threads and wakeups on the data path

| Threads | Count | Job |
| --- | --- | --- |
| Coordinator | 1 | Handles inputs in batches, schedules, publishes the status |
| Network | Half the cores, 1 to 4 | One task per connection: socket to buffer, one copy |
| Verifier | One per core, up to 16 | Proof of work and body roots |
| Writer, committer | 4 and 1 | Blocking direct writes; syncs |
| Executor and its readers | 1 and 4 | Execution; read-back with verification |
| Peer readers | 4, when serving | Replies, kept apart so that peers cannot delay the executor |

All figures are from a 32-core VM with a load average of 100 to 600 from other work. The first
profile showed that on a shaped link the cost is wakeups, not bytes: the network threads ran 55,000
times per GB.

## Each change

`performance/small_budget.toml` (1 Gbit/s), cut to 2,000 blocks, all variants at the same time, one
run. Cells are CPU s per GB, with context switches per GB in parentheses.

| Change | Network | Coordinator | Process |
| --- | --- | --- | --- |
| Wake on every segment; batch inputs for 0.5 ms | 3.00 (56,600) | 0.80 (12,500) | 4.84 |
| `SO_RCVLOWAT` of the remaining payload, up to 512 KiB | 0.76 (7,000) | 0.72 (8,800) | 2.68 |
| Batch inputs for 2 ms | 0.79 (6,700) | 0.55 (4,500) | 2.62 |

A low-water mark hides progress, which the scheduler needs every 20 ms. So each connection in
mid-payload also reads on a timer, and all those timers fire at the same instants. A connection whose
timed read finds nothing returns to a mark of 1, so a stalled peer costs no polling.

The coordinator schedules at most every 2 ms, so waking it more often gains nothing. Each input
carries the time at which it was sent, so batching does not distort round trips or rates.

## Rejected: verifying on the network thread

In the unshaped profile, switching to and from verifier threads was about 12% of the samples. I
expected that much from verifying cheap bodies (under 1 ms by a moving average) where they arrive,
and more from a warm CPU cache. `performance/unshaped.toml`, 12,000 blocks, three seeds, both
variants at the same time:

| | CPU s per GB | GB/s |
| --- | --- | --- |
| Worker threads | 0.88, 1.01, 0.94 | 1.31, 0.92, 0.82 |
| Inline when cheap | 0.83, 0.97, 0.89 | 1.07, 0.91, 0.82 |

(Measured again and adopted in `cpu-cost.md`.) It saved 5%, and was never faster. In three more pairs, run in turn, it had about half the
throughput twice; other disk users may explain that. A slow hash would also delay every connection of
its thread. Not kept.

## What is left

Unshaped, the second half of a 25 GB run cost 0.54 to 0.61 CPU s per GB, against a target of 0.5.
Of the samples in a longer run, BLAKE3 had 28%, the socket copy 9%, the built-in executor 8%, and
context switches and wakeups about 20%. Verification cost 0.24 to 0.28 s per GB where the idle
machine hashes at 0.15, so the target needs to be measured again without other load.

## Timeouts count wakeups

A connection counts one-second timer wakeups instead of comparing clock readings. A process that was
paused for a minute thus sees one second of silence, and closes nothing.
