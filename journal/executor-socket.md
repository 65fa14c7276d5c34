# The executor socket

**Problem.** An engine in any language must receive blocks at 1 GB/s, and apply each exactly once
although either side may be killed at any byte.

## Options

Only the chosen design was built; the others were rejected by reasoning, and have no numbers.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who listens | The engine. The node already retries a failed executor, so reconnecting needs no new code | The node: its socket would appear only after the store opens, and every engine would need a retry loop |
| Transport | A stream socket with vectored writes from the node's buffers | Shared memory or passing segment descriptors: saves two copies, but needs `mmap` in every language and exposes bodies that were not verified on read-back |
| Who remembers the position | The engine alone, in the transaction that holds its state | A cursor in the node: two commits cannot be atomic |
| After a verdict | The engine discards frames until `RESUME` | Epoch numbers in every frame; closing the connection, which makes a verdict look like a failure |
| Execution timeout | None; a blocked engine is a visible stall | A timeout would replay the same slow block forever |

The writer polls for input while it waits to write. An engine that acknowledges every block fills the
reverse buffer with small writes and stops reading, which would deadlock a blocking writer.

## Measurements

The consumer is `examples/acknowledge.py`. The machine (32 cores) had a load average of 90 to 340.

| Source | Runs |
| --- | --- |
| Four unshaped peers, 3.01 GB, process start to exit | 1.64, 1.54, 1.43 s (1.8 to 2.1 GB/s) |
| Store on tmpfs, 1 MB bodies | 2.74, 2.64, 1.85 GB/s |
| Store on disk, 1 MB bodies | 0.32 (at load 340), 1.75, 2.44 GB/s; earlier 1.54, 1.31 |
| Store on disk, 2,000,000 bodies of 256 bytes | 455,000, 692,000, 723,000 blocks/s |

Even Python is above the target, so shared memory would buy nothing that an engine could use.

The kill test was checked by breaking the example: with balances and position in two transactions,
it ends with wrong balances.
