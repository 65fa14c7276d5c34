# Native chain: cheap proof of work in which height and work still differ

## Problem

Tests need 2,000,000 headers mined serially in well under a minute, a liar's chain that is longer
than the honest one with a tenth of its work and no future timestamp, live blocks every 500 ms, and
an executor that is never the bottleneck by accident.

## Options

| Decision | Chosen | Rejected, and why |
| --- | --- | --- |
| Header hash | Two steps, with the nonce in the second: 1 compression per attempt, 5 per check | One BLAKE3 of 250 bytes: 4 compressions per attempt, 4 per check. Not built |
| Low-work chain | Genesis is years old, and no retarget window includes it. The liar spends that slack on slow blocks | Genesis just before block 1: more blocks in the same time then *raise* difficulty, so only a time-warp bug would allow the chain |
| Median time | A timestamp may equal the median, and the check counts ancestors instead of sorting them | Strictly above, as in Bitcoin: fast blocks would push timestamps into the future |
| Fast blocks | `max_difficulty` in the spec | No cap: at 500 ms, difficulty doubles every 16 blocks without end |
| Body digest | A weighted sum of each transaction's words, then one multiplication | BLAKE3 again: 6.5 GB/s, which doubles the node's hashing. Only the payment fields: misses a reused buffer |
| Transactions | 256 bytes, and any tail is padding | Variable length: parsing becomes a chain of dependent loads, and exact body lengths need special cases |

## Numbers

`cargo bench -p chainsync-native`, medians on one thread of a shared 32-core AMD EPYC VM:

| Step | Result |
| --- | --- |
| Mining at difficulty 32 | 206,000 headers/s, or 10 s for 2,000,000 |
| Hash and context-free check | 610 ns |
| `check_context` | 17 ns |
| Body root | 6.5 GB/s |
| Execution, 1 MB in cache | 26 GB/s |
| Execution, 500 MB from memory | 8.9 GB/s |

Wrong guess: a compression was estimated at 45 ns, and so 2,000,000 headers at 3 s. An attempt takes
about 150 ns, because one short input cannot use BLAKE3's wide SIMD lanes. That still meets the goal,
so the miner stays scalar.
