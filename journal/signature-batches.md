# Signed payments: a batch equation of our own, and a shorter ordered stage

**Problem.** `signed_payments` had fallen from 0.91 to 0.87 of its limit on 32 Zen 3 cores, after the [limit on arenas](allocator.md). Three runs on 32 Xeon cores with IFMA had 0.68 to 0.72. The goal is 0.85.

**Result.** 0.936 to 0.970 on Zen 3. No Xeon was available again, so its figure is not explained by a measurement on it. Two causes below can each give such a figure, and one of them is reduced.

## Where the time went

| Cause | Evidence |
| --- | --- |
| Small allocations in the library | `ed25519-zebra` allocates a vector for each sender of a batch. With eight arenas for 32 threads, the stage had 9 to 10 s of system time, against 4 to 7 in release 0.5.0, and one to three cores were idle in most seconds |
| The host takes the cores | The limit counts the CPU time of a sample, and the run counts elapsed time. On a Zen 3 VM whose cores waited 189 to 286 s for the host's, release 0.5.0 reached 0.604, 0.715 and 0.720, and `86014042` reached 0.586, 0.637 and 0.609 with 272 to 340 s. Both ran under `perf`. Read the `steal` column of `/proc/stat` beside any such figure |
| One ordered thread | On four loaded Zen 5 cores with IFMA, it took 0.6 µs for each payment, without first touches of memory, and the parallel stage took 12.7 µs. That ratio saturates it at about 21 cores, which would give about 0.7 on 32. On Zen 3 the ratio is about 45 |

## The batch equation

`BatchVerifier` sorts a batch by sender instead of filling a map of vectors, and decompresses each point as the multiplication asks for it. A signature then needs 560 bytes instead of 950.
The memory that this frees holds a cache of decompressed keys, so the ledger's share for the stage is unchanged. Decompression is about half of the stage's time, and a third of its points were keys.

The cache is direct-mapped. A slot counts hits less misses, and is replaced only at 0, since most senders appear once. No other size or policy was measured, nor were uniform senders, for which it only costs a cache miss.

All curve and scalar arithmetic stays in `curve25519-dalek`. The tests compare every verdict with that of `ed25519-zebra`, which also finds the invalid payment of a failed batch and remains the testbed's limit.

On four loaded Zen 5 cores, with both builds at once on 1,500 blocks, the stage had 34,760 samples before and 31,437 after. The sorting and the cache were not timed separately.

## The ordered stage

Most of its time was cache and TLB misses, and the comparison of 16 tags one by one. A microbenchmark applied the same 8 million payments among 2 million accounts with both versions, in turn, on a loaded Zen 5.

| Version | µs for each payment, old and new | Ratio |
| --- | --- | --- |
| Tags compared four at once, huge pages for the index, and a software pipeline that prefetches for one payment at a time | 0.334, 0.250 | 0.75 |
| The same, with the prefetches of 32 payments together | 0.251, 0.164 | 0.65 |
| And the next 32 payments are prefetched too (kept) | 0.309, 0.171 | 0.55 |

I expected the pipeline to win. Its samples were on the prefetch instructions themselves, which suggests that they wait for the TLB and that only adjacent ones overlap their page walks.

## Both together

`86014042` and `ce2bafeb` alternated on 32 Zen 3 cores, with seed 82601, after one pair that warmed the caches. No run had a violation.

```sh
TMPDIR=/var/tmp target/release/chainsync-testbed run scenarios/performance/signed_payments.toml --seed 82601
```

| | Before | After |
| --- | --- | --- |
| Efficiency | 0.841, 0.875, 0.876, 0.825 | 0.936, 0.970, 0.947, 0.947 |
| Seconds | 24.2, 22.9, 21.7, 21.3 | 21.8, 20.2, 19.5, 19.4 |
| Parallel stage, user CPU s | 623, 605, 581, 568 | 593, 555, 534, 535 |
| Its system CPU s | 7.7, 7.4, 7.2, 7.0 | 4.0, 3.6, 3.5, 3.3 |
| Ordered stage, CPU s | 15.3, 13.8, 12.9, 13.2 | 11.5, 10.4, 10.4, 10.3 |
| Peak RSS, MB | 2,025, 2,112, 2,020, 2,059 | 2,113, 2,095, 2,106, 2,111 |
| Steal, s | 22, 8, 1, 1 | 10, 1, 0, 0 |

## What is left

- The ordered stage is a quarter shorter in the node, less than in the microbenchmark. By the ratio above it would saturate at about 25 cores with IFMA. Partitioning it again is the next step for such a machine.
- The limit is still `ed25519-zebra` on consecutive payments, which has neither the cache nor the [batches by sender](ledger.md#batches-by-sender). So an efficiency can approach 1 although the node does other work.
- Fewer arenas may now suffice. That was not measured.
