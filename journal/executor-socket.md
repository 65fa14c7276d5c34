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

## Another host

| Question | Chosen | Rejected by reasoning |
| --- | --- | --- |
| Authentication | TLS 1.3 with two certificates, from rustls | Noise: not in Python's standard library. A pre-shared TLS key: only from Python 3.13 |
| New frames | An optional field of `READY` asks for them | Version 2 in `HELLO`: existing engines would close |
| After `REVERT` | The engine answers `REVERTED` | No answer: an `ACK` in flight would accept blocks of the new branch |

[The figures](../docs/performance.md#engines) meet 0.9 of 1 Gbit/s, and miss it at 10 Gbit/s. There the Python engine used 85% of a core in one sample; its `ssl` module returns one 16 kB record per call.
After a link had dropped every packet for 70 s, a sync resumed and finished within 3 s (one run).

## A fast example

The test chain names 7,800 new accounts in each block of 1 MB, so inserts into SQLite's B-tree are the cost. Times for 1,000 such blocks, on four cores of a busy machine, in tmpfs:

| `balances.py` | Seconds |
| --- | --- |
| One database, one statement per account | Over 60, three times |
| Decoding in worker processes, a log, and one sorted statement for each of 16 shards, in threads | 17.3 |
| The same with the shards in processes (chosen) | 12.1, 11.2, 15, 9, 10 |

**Wrong guess.** Threads should have scaled, because a statement releases the interpreter's lock. For 150 blocks, one thread took 1.7 to 2.8 s, and four took 1.9 to 2.4 s
with twice the CPU time, probably in SQLite's allocator lock. A page cache of 64 MB gained nothing.
