# Few glibc arenas for all threads

**Problem.** RSS passed the budget plus 64 MiB in plain use (bugs 3705 to 3707), while the reserved bytes stayed within the budget.
Each of about 70 threads had a glibc heap that kept its own peak, and `malloc_trim` does not free the top of such a heap.

**Options.** All ran the binary of release 0.5.0, with `MALLOC_ARENA_MAX` or `LD_PRELOAD`, on three cores of a machine with a load of 80 to 200.
So the times to tip show little, and CPU seconds and RSS were compared. jemalloc 5.3.0 had `narenas:4,dirty_decay_ms:100,muzzy_decay_ms:0,background_thread:true`,
and mimalloc 2.0.9 its defaults. No other settings were tried.

| Peak RSS, MiB | Bound | Arena for each thread | One arena (kept) | jemalloc | mimalloc |
| --- | --- | --- | --- | --- | --- |
| 2,000,000 blocks of 20 B; up to four syncs, until one fails | 256 | 268 | 193, 222, 212, 155 | 235, 222, 248, 248 | 265 |
| Blocks of 200 B beside 100 streams, 20 readers and 90 peers; one run | 128 | 166 | 122 | 148 | 295 |

Three alternating runs of each, with the peers of the main job:

| Job | Measure | Arena for each thread | One arena | jemalloc |
| --- | --- | --- | --- | --- |
| 2,500 blocks of 1 MB at 2 Gbit/s | CPU s | 3.0, 2.7, 3.2 | 3.0, 2.5, 3.5 | 2.8, 2.8, 2.9 |
| | Peak RSS, MB | 360, 377, 372 | 339, 351, 444 | 362, 363, 360 |
| | Time to tip, s | 10.1, 10.1, 10.2 | 10.3, 10.2, 10.4 | 10.1, 10.1, 10.1 |
| 600,000 blocks of 256 B | CPU s | 3.0, 3.1, 3.1 | 3.2, 2.9, 3.1 | 3.8, 3.8, 3.8 |
| | Peak RSS, MB | 400, 402, 301 | 325, 322, 257 | 261, 250, 250 |
| 120 blocks of signed payments | CPU s | 2.8, 2.0, 2.9 | 2.5, 2.2, 1.8 | 2.1, 2.7, 2.0 |

**Decision.** One arena is the only option that kept both bounds, and it adds no dependency. The runs show no cost in CPU time. The main job took 0.1 to 0.2 s longer.
With one heap, its top may keep 8 MiB whatever the ledger's size, so that special case is gone.

**Cost on 32 cores.** All threads now share one lock for allocations that miss their thread cache, which three cores could not show.
On 32, `signed_payments` [takes twice as long](cost-of-fixes.md), while `empty_blocks` and `link_25gbit` show no clear change.

**Further arenas for the ledger.** So a node with the ledger gets one arena for each 125 MB of `ledger_memory` and four cores, up to the eight that were as fast as 16. Any other node keeps one.
The ledger's unused memory has to cover what the further heaps keep. With 256 MiB and two arenas, the case of 3706 peaked at 296 MiB of 368, against 275 with one. Eight arenas beside a full ledger and a small budget were not measured.
Reusing the scratch memory of the signature checks would remove the cause, but it is allocated inside the library. A [batch equation of our own](signature-batches.md) has since removed its small allocations.

**Not built.** A limit that follows the measured RSS. An embedded executor's state is in the same RSS, and the pool can give up only idle memory.
Instead, the pool counts the heap's peak until the next trim, and the API's reply buffers are reserved, which took the second row from 122 to 114 MiB.
