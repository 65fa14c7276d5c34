# The parallel stage and unconfirmed blocks

**Problem.** `Executor` had one thread, which needs 85 hours for one signature per payment of the main job. It also saw a block only
after `confirmation_depth` more.

## Options

Only the chosen design was built. The others were rejected by reasoning, and have no numbers.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Types | One `Executor` trait; outputs are erased, and `Batch::get_outputs` names their type | An associated type, or a field in `Block`: breaks existing code. A second trait: every later method would exist twice |
| When to prepare | In the feed, in height order, within the commit limit | At verification: a liar's fork would take the cores, and outputs would wait in memory for hours. Only a cheap stage runs there, [for the CPU cache](cpu-cost.md) |
| How far ahead | Up to the staged height, within a quarter of the budget. A run is compared with the chain again when it is granted | Up to the grant: one second of work may be fewer blocks than there are cores |
| Jobs | A free thread takes waiting parts up to `job_length`, across runs | Fixed jobs per run: slow peers deliver runs of one small block |
| Similar items | A preparer declares partitions, and a job takes one of them [from several blocks](ledger.md#batches-by-sender) | Longer jobs that the preparer sorts: 16 times the bodies in progress |
| Memory | Estimated from the body's length, and reserved in height order before the read | Estimated from the body: later runs could take the memory that the first needs |
| Full cores | A nice value 10 above the node's | Leaving a core free: half of a machine with two |
| Unconfirmed blocks | In the executor's thread. The core sees only final heights, so the commit rule is unchanged | In the core: a second executed height in every rule |
| After a kill | `start` reverts to the last final block | Reporting the unconfirmed tip: the node may no longer have its branch |

## Measurements

An idle machine with 32 cores, three alternating runs. "After" also has the other changes of the same hours, among them an index of block hashes.

| Scenario | Before | After |
| --- | --- | --- |
| `main_10gbit`, seconds | 65.29, 64.49, 64.57 | 64.56, 64.49, 64.54 |
| Its CPU seconds | 65.6, 65.4, 63.5 | 63.8, 65.2, 64.7 |
| `empty_blocks`, seconds | 6.26, 5.94, 6.66 | 6.95, 6.87, 9.72 |
| Its CPU seconds | 7.8, 8.2, 8.3 | 9.6, 10.2, 9.8 |

The loss on `empty_blocks` is not attributed. In one profile, the index's thread had 5% of the node's samples, and no function of the stage had 1%.

## What failed

Outputs outlived the checkpoint under which they were prepared, so a reload that removed it left skipped signatures unchecked. The feed now
starts again when the checkpoint's height falls (`blocks_are_prepared_again_once_their_checkpoint_is_removed`).
