# What the memory and disk bounds did not count

**Problem.** With 3,000,000 empty blocks and then 1,250 of 24 MB, from 50 peers at 10 Gbit/s, release 0.4.0 once reached an RSS of
2.135 GB against its bound of 2.067 GB. With `retain_blocks = 50` its store passed the disk bound by up to 1 GB.

The disk bound failed in my first run, with all processes on 5 cores: 7.00 GB against 6.65 GB. **The RSS bound did not fail** in 14
runs of the old code, with budgets of 0.4 to 2 GB, bodies of 8 to 128 MB and delayed writes; the highest was 1.98 GB. The pool was
never quite full of received bytes. So the two causes below come from `/proc/PID/smaps` and from reading, and each has a test that failed.

## Memory

| Not counted | Evidence | Fix |
| --- | --- | --- |
| The pool discards base pages, and the first write to a neighboring buffer maps the whole huge page again | 16 short buffers had 32 MiB resident while the pool counted 1 MiB | A partly discarded huge page is `MADV_NOHUGEPAGE` until the pool counts all of it again |
| `malloc_trim` does not free the top of a thread's heap, and glibc raises the limit for that to twice the largest allocation | After the empty blocks the heap kept 21 to 65 MiB for the rest of the run, against 8 MiB without them | `chainsync run` fixes the trim threshold |

Heap after the empty blocks with a budget of 500 MB and bodies of 12 MB, one run each:

| Allocator setting | Heap, MiB | CPU s | Time to tip, s |
| --- | --- | --- | --- |
| Default | 39 | 18.2 | 10.2 |
| Trim threshold 256 KiB, `mmap` threshold 32 MiB (kept) | 12 | 18.4 | 12.8 |
| One arena | 12 | 19.5 | 11.6 |
| Four arenas | 21 | 18.8 | 10.7 |

The machine was loaded, so the times show little. One arena would put all threads behind one lock. Reserving the measured RSS from
the budget was not built: an embedded executor's state is in the same RSS, and would starve the downloads.

## Disk

| Not counted | Fix |
| --- | --- |
| Execution freed `staging_quota`, but one record commits a body and only the next one prunes for it. In the simulator, 30 MB were stored against 22.5 MB | Those bodies count against the quota until both commits have finished, or none is due |
| The store added the same bodies to its own limit, and kept that limit until its next search of the index | It counts only those up to the previous committed height |
| "Spares never raise the peak" was wrong. Two bodies of 24 MB leave a new segment at 48 MB, and its reuse grew it to 67 MB for good | Spares count by their length. A reused segment is truncated if over 1/16 is unused |
| A recent segment counted as 64 MiB even with a body of 128 MB | Each counts by its length |
| Only the background thread enforced the bound, and it waits for commits | A writer prunes before it creates a segment that would exceed the bound |
| The next run to execute is exempt from the quota, so 12 kB held 200 kB of short bodies | Where headers give lengths, a run is no longer than the quota |

The gain of each change by itself was not measured. Old and new alternated on an idle 32-core machine, seeds 1 to 3, before the
allocator setting. No run of either passed a bound.

| Bodies | Code | Time to tip, s | Peak disk, GB | Peak RSS, GB |
| --- | --- | --- | --- | --- |
| 24 MB, 50 retained | Old | 33.0, 29.4, 30.1 | 5.79, 4.91, 6.26 | 1.75, 1.85, 1.98 |
| | New | 27.8, 29.6, 28.6 | 5.19, 4.10, 5.48 | 1.90, 1.93, 1.97 |
| 128 MB, 5 retained | Old | 38.9, 38.2, 36.2 | 3.91, 3.39, 5.57 | 1.87, 1.77, 1.73 |
| | New | 35.4, 27.5, 32.0 | 4.42, 4.55, 5.19 | 1.73, 1.81, 1.71 |

## The trim threshold made small blocks slower

With 256 KiB, `empty_blocks` took 6.9 to 9.7 s instead of 5.9 to 6.7 s. Frame checksums, the hash indexer and the parallel stage were also suspected. A profile showed
page faults on every thread that reads headers: a batch is 320 kB, so each free at the top of a heap unmapped it. One build with the value replaced through `LD_PRELOAD`,
2,000,000 blocks of 256 B from six peers on four loaded cores, two alternating runs:

| Trim threshold | Page faults, thousands | CPU s |
| --- | --- | --- |
| Release 0.4.0 | 167, 177 | 9.1, 8.3 |
| 256 KiB | 465, 511 | 12.4, 9.8 |
| 1 MiB | 202, 262 | 9.4, 9.0 |
| 4 MiB | 90, 139 | 8.9, 8.2 |
| glibc's default | 127, 179 | 9.0, 8.5 |

2 MiB was chosen between the last two fixed values, because each thread may keep that much. The heap that stays resident with it was not measured again.
