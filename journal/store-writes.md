# How bodies reach the disk

Goal: the disk's full rate at little CPU, with up to 100 commits a second. All figures are three alternating runs of
`store_bench write` (4 GB of 1 MB bodies, 4 threads unless stated) on a shared 32-core EPYC VM, with ext4 on virtio
under `mq-deadline`. The disk varies by 30% between runs, so a smaller difference in rate means little.

## Direct against buffered: direct

| Mode | GB/s | CPU s/GB | Median commit, ms |
| --- | --- | --- | --- |
| `O_DIRECT` | 2.56, 2.09, 2.34 | 0.18, 0.19, 0.17 | 5.1, 6.0, 5.4 |
| Buffered: writeback at once, sync and evict every 8 MiB | 2.24, 2.75, 2.32 | 0.70, 0.57, 0.68 | 8.6, 7.4, 8.6 |

I expected the fallback to be much slower, since a first touch of a page is slow on this VM. It is not; the likely
reason is that eviction hands the same pages back. It costs 3.6 times the CPU, more than the whole node's target of
0.5 s/GB, so it stays a fallback (`Options::direct_io`).

End to end on an idle machine of the same type, direct writes are also faster. Three alternating runs of 50 GB, from
`tools/benchmark.py --filter policy_unshaped --policy buffered_writes --seeds 21 22 23` at `02e76f2`:

| Mode | GB/s | CPU s/GB of the node |
| --- | --- | --- |
| `O_DIRECT` | 3.79, 3.38, 3.26 | 0.77, 0.83, 0.86 |
| Buffered | 2.66, 2.71, 2.52 | 1.35, 1.36, 1.41 |

## Writers starved the commit

The first version had the rate, but committed only 13 to 21 times in a run instead of about 150.

| In flight | Median commit, ms | Longest, ms | GB/s |
| --- | --- | --- | --- |
| 1 thread | 3.0, 2.7, 2.8 | 7 | 2.20, 2.60, 2.40 |
| 2 threads | 4.9, 4.4, 4.5 | 13 | 2.54, 2.58, 2.58 |
| 4 threads | 79, 79, 134 | 255 | 2.83, 2.40, 2.53 |
| 8 threads | 262, 262, 44 | 857 | 2.64, 2.65, 2.72 |
| 4 threads, one 4 GB segment, 10 commits/s | | 1,300 | 2.95, 3.98, 2.79 |
| 4 threads, 2 MiB limit during a commit | 4.8, 5.3, 3.7 | 9 | 2.61, 2.46, 3.21 |
| 8 threads, 2 MiB limit during a commit | 6.1, 6.2, 6.0 | 12 | 2.68, 2.74, 2.78 |

The longest commit followed the segment length, which fits an elevator that serves ascending sectors for as long as it
has a backlog; I did not trace the queue. Limiting the bytes in flight during a commit (`write_gate.rs`) removes the
backlog and costs no rate. Waking every waiter after each write cost 0.28 CPU s/GB with 8 threads; waking one costs 0.19.

## Each other choice by itself

| Change | GB/s | CPU s/GB | Decision |
| --- | --- | --- | --- |
| Defaults | 2.56, 2.09, 2.34 | 0.18 | |
| 1 thread | 2.61, 2.65, 2.43 | 0.12 | One thread fills this disk |
| 2 threads | 2.78, 2.99, 2.23 | 0.14 | Enough for large bodies |
| 8 threads | 3.00, 2.84, 2.49 | 0.19 | No gain |
| No preallocation (a patched build) | 2.41, 2.47, 2.03 | 0.19 | No measurable loss here; kept, see below |
| 16 MiB segments | 2.36, 2.99, 2.60 | 0.20 | 125,000 files for 2 TB |
| 256 MiB segments | 2.83, 3.27, 2.61 | 0.14 | A little better, but four times the least disk use of a node; 64 MiB kept |
| Pruned, segments removed | 2.12, 2.26, 1.81 | 0.18 | |
| Pruned, segments reused | 2.88, 3.09, 2.55 | 0.16 | Default: 37% faster, in all six pairs of two series |

Preallocation was a wrong guess as a gain, because this disk needs no concurrency. With four writes in flight `fio`
does show it (1.4-1.6 GB/s without, 1.9-2.1 with), and it moves `ENOSPC` to the start of a segment.

I had planned to skip reuse as needless. The filesystem is mounted with `discard`, so a removed segment probably
costs a trim and a new allocation on the host. A spare keeps its old name until one rename gives it the new one: with a
pool of temporary names, a power cut between two unsynced renames could leave two names for one file.

## io_uring: no

`fio`, 3 GB of direct writes of 960 KiB to a preallocated file:

| Engine | GB/s | CPU s/GB |
| --- | --- | --- |
| `pwrite`, 1 thread | 2.02, 1.87, 2.97 | 0.12, 0.13, 0.08 |
| `pwrite`, 2 threads | 2.10, 2.07, 2.20 | 0.16, 0.16, 0.17 |
| io_uring, depth 4 | 2.06, 1.95, 1.93 | 0.15, 0.14, 0.14 |
| io_uring, depth 4, registered buffers | 2.22, 2.16, 2.07 | 0.08, 0.08, 0.09 |
| io_uring, depth 4, 4 MiB writes | 1.50, 1.89, 1.66 | 0.12, 0.15, 0.11 |

At 2,500 system calls a second there is nothing to batch. Registered buffers save about 0.05 CPU s/GB, but pin the
whole buffer pool and need unsafe code.

Writes of 4 MiB are slower than writes of 1 MB on this disk, in the store too (1.9-2.0 GB/s). The first version of
`measure_direct_write_rate` used them and reported 1.6-2.0 GB/s, a "bound" that the store exceeded. It now uses 960 KiB
writes and takes the faster of a first write and an overwrite.
That was still too low: in four idle runs the node exceeded it by 2 to 11%. It now takes the fastest of seven passes
with 2 to 8 threads.

## Four spare segments were too few

In an unshaped sync of 60 GB, the disk discarded 26 GB, which took 140 to 530 ms of each second.
Pruning comes in bursts of more than four segments, and the rest were removed. Each full segment was also
truncated, and extended again at its next use. The store now keeps up to 64 spares, trims them to what
the last 2 s filled, and does not truncate a reused segment. Discards fell to 0.1 to 0.3 GB. Peak disk use
cannot rise, because a spare is always used before a new file. [cpu-cost.md](cpu-cost.md) has the rates.

## The disk's sustained rate

`fio --rw=write --direct=1 --ioengine=libaio --bs=7680k`, overwriting a file of 6 GB from huge pages
(`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`), with simulations on half of the cores:

| Writes in flight | GB/s |
| --- | --- |
| 1, 2 | 3.2, 3.2 |
| 4 | 3.8; 4.0 with `fdatasync` after every third write; 4.6 on a file of 2 GB |
| 32, for 150 GB | 5.28; single seconds from 4.5 to 7.1 |
| 32, for 15 to 20 GB | 5.2, 4.5, 4.4 |
| 128 | 3.6 |
| 4 or 32 writes of 8 MiB from 4 KiB pages, during a build | 1.6 |

In the same hour, `measure_direct_write_rate` mostly gave 4.6 to 6.1. So it is about 10% above the
sustained mean, and within the rates that the disk holds for seconds. It was not changed. I suspected
that its 240 MiB source stays in the host's caches, but a `pwrite` loop on 4 to 32 threads averaged 4.9,
5.0 and 5.0 GB/s from 240, 960 and 1,920 MiB.

The node's steady rate is 3.6 to 4.1 GB/s. A commit is in progress for 65% of the time and then allows one
write in flight, and the 200 flushes a second take about 1 ms each. A deeper queue makes commits slower,
and everything that waits for a commit must stay in the cache or be read back. One run of 60 GB for each
option; none was kept:

| Option | GB/s | Read back, GB | Peak RSS, MB |
| --- | --- | --- | --- |
| Defaults | 3.51, 3.80, 3.43 | 1.5 | 956 to 1,040 |
| Sleep 50 ms before each commit | 3.28 | 4.7 | 1,396 |
| 32 MiB in flight during a commit | 3.05 | 13.9 | 1,844 |
| Both | 2.63 | 19.7 | 1,842 |
| A commit syncs its segments concurrently | 3.56 | 1.3 | 1,011 |
| The same with writes of 24 MiB | 3.70 | 3.4 | 1,246 |
| The same with 16 MiB in flight during a commit | 3.37 | 2.6 | 1,078 |
| 256 MiB segments | 3.88 | 1.4 | 996 |
| The same with concurrent syncs; 16 MiB in flight; a sleep of 15 ms | 3.67; 3.47; 3.67 | 1.4; 3.0; 2.5 | 1,002; 1,176; 1,204 |
| 12 writers | 3.76 | 2.7 | 1,224 |
| The same with 80 ms between commits | 3.44 | 4.7 | 1,372 |
| The same with 256 MiB segments too | 1.80 | 36.7 | 1,879 |
| Writes of 32 MiB, 80 ms between commits, 256 MiB segments | 3.68 | 6.5 | 1,662 |

The run at 1.80 GB/s never recovered from an early lag of the executor, probably because 12 writers leave
its 4 readers too little of the disk.
