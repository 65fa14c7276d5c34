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

## A second pass

Later runs on the machine with AVX-512 showed 4.4 to 4.5 CPU s per GB. A fifth of that was the store, which was on tmpfs and so copied
each body to new pages. On ext4 with direct I/O the same code took 2.7 to 3.3.

| Change, each on top of the last | `verify_stale_blocks`, ms |
| --- | --- |
| None | 13.6 to 13.8 |
| A lane pads 1 KiB of its message at once, a step tests one mask, long messages start first, and 7 to 15 left-over Merkle nodes use the lanes | 12.0 |
| The rounds add their newest operands last, behind an empty `asm!` that stops reassociation | 11.6 to 12.2 |
| The parser is inlined and sums the outputs, and four-byte parts are copied without a call | 11.4 |

These are medians of 25 alternating runs on one core of a loaded machine. The bare kernel, in a loop in which each step waits for the last, took 250 ns
in the compiler's order and 186 ns in the chosen one. Two groups of 16 lanes interleaved took 170 to 185 ns for each, which was not worth
a second layout. Little of that gain reaches the whole verification.

`real_1gbit.toml` cut to 3,900 blocks, with the node's store on ext4, alternating on seeds 42 to 44 under a load of 35 to 60 on 32 cores:

| Version | CPU s per GB |
| --- | --- |
| `0248ade` | 4.27, 4.00, 4.22 |
| Before these changes | 3.07, 2.75, 2.79 |
| With them (the code of `bf0610b`) | 2.93, 2.81, 2.49 |
| And one verifier wakeup per 30 ms tick instead of per 2 ms (not kept) | 2.81, 2.82, 2.51 |

The load moves one binary by 10%, which is more than the expected gain of about 5%.

Wrong guesses:

- That the first rewrite would gain at once. `array::map` was not inlined into functions with target features, and cost as much as the cursors had.
- That verifiers lose much to wakeups and cold caches. With a wakeup per tick, their samples did not change.

## What remains

With AVX-512, the node's profile is: the hash kernels 24%, feeding their lanes about 7%, Zstandard 12%, parsing twice 6%, the built-in executor's
checksums 7%, first touches of memory 7% in a run of 25 s, the network threads 13% and the coordinator 6%. The kernel's 28 vector instructions per round
bound it at about 0.45 s per GB, and it takes 0.6.

On an idle machine, `real_1gbit` at `5d97a8d` cost 4.41, 4.55 and 3.84 CPU s/GB with its store on ext4, and 3.6 to 4.1 beside two other runs. So the
figures below 3.0, from a loaded machine and a shorter chain, did not repeat, and tmpfs does not explain the difference. The target of 3.0 is **missed**.
