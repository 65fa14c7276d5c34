# Hashing real transactions

Real blocks cost 4.2 to 5.4 CPU s per GB at 1 Gbit/s, depending on the processor, which the full node on the same host needs.
About half was SHA-256. A block of 1 MB has thousands of short messages (txids, wtxids and two Merkle trees), about 2.7 times its
own length with padding, and one stream waits for the result of each round.

## Kernels

`verify_stale_blocks` in `cargo bench -p chainsync-bitcoin`: 12 real blocks, 14.7 MB, on one core with both AVX-512 and the SHA
extensions. Fastest of 100 samples, three runs each, on a loaded machine.

| Kernel | ms | Decision |
| --- | --- | --- |
| One stream, `sha2` | 28.9 to 31.9 | Kept for other CPUs, and for fewer than seven messages |
| SHA extensions, 2 streams interleaved | 17.9 to 22.0 | Chosen without AVX-512 |
| SHA extensions, 4 streams | 17.1 to 19.0 | Within the noise of 2, and it spills registers |
| AVX-512, 16 lanes, every message through the general cursor | 13.7 to 14.1 | First version |
| The same, with Merkle nodes and second hashes kept in registers | 11.9 to 13.4 | Chosen |

No library was used for the kernels: `sha2` has one stream only, and the transaction's bytes come in three parts, which a
multi-buffer interface over whole slices would have to copy. Both kernels are property-tested against `sha2`.

Transactions are hashed in batches of 1,024. Hashing a whole block at once would balance the lanes slightly better, but a hostile
block of 400,000 tiny transactions would then take 13 MB of hashes on each of 16 threads, outside the budget.

## A wrong guess

The first version had only the AVX-512 kernel, because the development machine has it. Timed alternately on another machine of the
same make, `scenarios/compression/real_1gbit.toml` gained nothing: 4.36 to 4.44 CPU s per GB against 4.33 and 4.46. That processor has the
SHA extensions and no AVX-512. With the interleaved kernel it took 3.35 to 3.58 against 4.18 and 4.20. The first run of the old
code on a fresh machine took 7.4 and 8.1; the new code never ran first, so those runs are no comparison.

## What remains

With AVX-512, the node's profile is: the kernel 24%, feeding its lanes 14%, Zstandard 11%, the network threads 12%, and the
built-in executor 9%. The executor's pass now runs on the verifying thread, while the body is in its cache.
