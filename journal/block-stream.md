# The block stream

## Problem

An indexer needed one request for each block, so the round trip set its rate. The goals for one connection were 500,000 blocks of 1 kB a second, and 1,125 MB/s for blocks of 1 MB.

## Design

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| How a stream fails | The connection closes without the last chunk, and the next request gets the cause | An error record, which a simple client takes for a block. A trailer, which most clients ignore |
| A slow client in the middle of a large body | The body is freed. A checksum of each 64 KiB stays, and parts are read again | Loading the whole body after each pause, as in 0.4.0: with a short timeout, the reads are unbounded. Passing the pooled buffer to the HTTP library, which keeps it while the client pauses |
| Finding a revert | The stream compares its client's last 512 hashes with the main log | Reorg notices, which arrive after the main log has changed and can overflow |
| Parallel reads | Plans in sequence, and up to eight loads of 2 MiB at once. These two values were not tuned | Fixed ranges of heights, whose size is unknown |

`RangePlan` needs only a `BlockReader`, and checks the links that a read-only store does not, so an export can use it without a node.

## Measurements

`cargo bench -p chainsync --bench operations`, on an idle VM with 32 cores; three runs each. The second column is from another such VM than the first.

| | First version | Larger chunks and the new example |
| --- | --- | --- |
| 1 kB, HTTP, thousand blocks/s | 936, 923, 937 | 990, 1,145, 1,114 |
| 1 kB, `indexer.py` | 170, 156, 169 | 227, 185, 179 |
| 1 MB, library, MB/s | 3,161, 2,380, 2,716 | 2,533, 3,493, 2,825 |
| 1 MB, HTTP | 1,448, 1,367, 1,237 | 1,854, 2,305, 1,684 |
| 1 MB, `indexer.py` | 567, 864, 478 | 1,647, 1,840, 1,628 |

In a profile of the first version with blocks of 1 MB, the HTTP threads took 35% of the time, mostly in the kernel, and only 4% in the copy into the chunk.
So the fix was fewer writes, not the removal of that copy. Each change by itself, in seconds for 3 GB, on three cores of a loaded machine:

| Chunk | `curl` | Example that grows one `bytearray` | Example that joins a record's parts once |
| --- | --- | --- | --- |
| 64 KiB | 3.1, 3.1, 2.3, 2.0 | 8.3, 2.9 | 3.3, 2.2 |
| 256 KiB | 1.7, 1.7, 1.6, 1.6 | 3.8, 3.9 | 2.0, 1.9 |
| 1 MiB | 1.5, 1.5, 1.6, 1.5 | 2.1, 2.0 | 2.1, 2.3 |

Neither change had a clear effect on blocks of 1 kB in that trial, and the example stays below the goal there.

A sync of 3 GB at 3 Gbit/s on three cores took 8.1 s in each of three runs alone, and 8.3, 8.4 and 8.5 s beside 50 paused streams and 50 that read 100 kB/s.
With those streams still open, `buffered_bytes` was that of the idle node.

## Import

The first version of `chainsync import` stored any valid headers. A test with files of another branch showed that the node then offered an unanchored chain under `/unconfirmed`,
since it trusts its main log. Headers are now stored only if they reach the anchor.

On three loaded cores, 1.6 GB in the files of a `litecoind` took 2.18, 1.56 and 1.52 s from tmpfs to a disk that writes 2.2 GB/s. That includes scrypt for 4,000 headers. The profile is in [the entry on export](mirror-export.md#speed).
