# Buffer pool: one arena of huge pages

A body is read from its socket into a page-aligned buffer, which direct I/O writes as it is. Live
and idle buffers together must fit in the budget, and RSS must stay under budget + 64 MiB.

All figures are from a 32-core VM with a load average of 100 to 600 from other work, so absolute CPU
times are inflated. Variants in one table ran at the same time unless it says otherwise.

## Options

1. **One mapping per buffer, reused by size class**, least recently used evicted at the limit. Built
   first (commit "Run the coordinator on sockets, threads and disks"). It needs no `unsafe`. But
   lognormal lengths spread over about 50 classes, and a 64 MiB budget holds about 50 buffers, so
   most allocations evict and map. A 1 MB mapping also never gets a huge page: pinning 4 KiB pages
   for direct I/O (`gup_fast_fallback`) was 5.2% of all samples.
2. **One arena with `MADV_HUGEPAGE`, first fit by address.** Any length reuses any pages. If
   fragmentation leaves no gap, the buffer is a separate mapping, and as many idle arena bytes are
   discarded. Chosen.

CPU s per GB in `performance/small_budget.toml`, cut to 2,000 blocks, one run:

| | Network threads | Read-back threads | Writers | Process | Peak RSS |
| --- | --- | --- | --- | --- | --- |
| Size classes | 3.55 | 0.95 | 0.31 | 6.02 | 69 MiB |
| Arena | 3.00 | 0.43 | 0.25 | 4.84 | 68 MiB |

In `two_cores.toml` (8,000 blocks, one run each, in turn), the writers went from 0.118 to 0.069 and
the process from 1.26 to 0.94.

## Wrong guess: a fixed share for headers

The pool first had a fixed limit of 15/16 of the budget, on the guess that headers are small. With
256-byte bodies a header record (314 bytes) is larger than its body. Headers are on the heap, so an
idle pool and the allocator's free lists added up. Now the driver lowers the pool's limit by the
heap's part of the budget on every tick, and calls `malloc_trim` when the two could exceed it.

Peak RSS with a 64 MiB budget, whose limit is 128 MiB; one run each, in turn:

| | 2,000,000 bodies of 256 bytes | 400,000 bodies, ramp to 16 kB |
| --- | --- | --- |
| Fixed share | 107 MiB | 99 MiB |
| Moving limit and `malloc_trim` | 99 MiB | 76 MiB |
| The same with a fixed 64 KiB `mmap` threshold | 84 MiB | not run |

The threshold was rejected: it raised the CPU time by 35%, and a library should not change its
host's allocator settings. With 500 configured peers and 1 MB bodies, the peak was 79 MiB.

## First touch

On this VM, a page that the guest has not used recently is slow even as a huge page. Runs of 8 GB
that grew the pool to 1.4 GB or more mostly cost 1.15 to 1.19 CPU s per GB, against 0.68 to 0.80 for
those that stayed at 0.7 GB. Idle memory is therefore discarded only after 10 to 20 s, which
outlasts the gaps between bursts. Touching the whole budget at start was not tried, because the
budget is a ceiling and not a goal.
