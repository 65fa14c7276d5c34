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

**Further arenas for the ledger.** So a node with the ledger gets one arena for each 125 MB of `ledger_memory` and four cores, up to the eight that were as fast as 16. A [large budget](#slack-in-a-large-budget) gets up to eight as well.
The ledger's unused memory has to cover what the further heaps keep. With 256 MiB and two arenas, the case of 3706 peaked at 296 MiB of 368, against 275 with one. Eight arenas beside a full ledger and a small budget were not measured.
Reusing the scratch memory of the signature checks would remove the cause, but it is allocated inside the library. A [batch equation of our own](signature-batches.md) has since removed its small allocations.

**Not built.** A limit that follows the measured RSS. An embedded executor's state is in the same RSS, and the pool can give up only idle memory.
Instead, the pool counts the heap's peak until the next trim, and the API's reply buffers are reserved, which took the second row from 122 to 114 MiB.

## Slack in a large budget

**Problem.** With blocks of 2 kB, a full budget of 2 GB reached an RSS of 2,102 MB against a bound of 2,067 (bug 9601). CPU time was 40% above that of 0.5.0.

**Method.** `long_chain_2kb.toml` with `difficulty = 2`, seed 91001 and fewer blocks ran on tmpfs and 16 cores of a machine with a load of 60 to 160.
To fill the budget, the writer threads ran under `SCHED_IDLE` on one busy core for 2.5 s of every 5 s. The new builds were development builds at `opt-level = 2`.

**Cause of the RSS.** A build that logged `mallinfo2` showed that the heap's live bytes were at most about 15 MB above its reservations, so no large structure lacks one.
But the heap had grown to 350 to 420 MB, with 260 to 330 MB live. Allocations move across the free chunks, and each stays resident until the next trim.
The heap thus exceeded the peak of its reservations by tens of MB, while live bodies filled the rest of the budget.

| Option | Result |
| --- | --- |
| Limit the pool by the measured RSS | Not built: at the peaks, the pool had no idle memory to give up |
| Reserve the measured excess | Not built: a full budget has no room for that reservation, and an executor's state is in the same RSS |
| Trim more often | Not built: a trim holds the arena's lock, and its pages fault again |
| Leave 1/12 of the budget above 256 MiB unreserved, and put the trim first in its queue | Chosen. The two were not measured apart |

| Blocks | Budget, MB | Bound, MB | Peak RSS at `556251e5`, MB | With slack, MB | Arenas |
| --- | --- | --- | --- | --- | --- |
| 4 million of 2 kB | 1,200 | 1,267 | **1,271**, 1,259, **1,281** | 1,182, 1,205, 1,178 | 2 |
| 6 million of 2 kB | 2,000 | 2,067 | 1,756, without a full budget | 1,909, 1,920, 1,907 | 4 |
| 6 million of 1 kB | 700 | 767 | | 725 | 1 |
| 8 million of 200 B | 600 | 667 | | 597 | 1 |
| 4 million of 1 kB | 400 | 467 | | 438 | 1 |

The slack is a measured margin, not a proven one. RSS exceeded the reservable bytes by at most 84 MB, where 145 were allowed. It never lowers a budget below the chain's minimum, so a budget near a large minimum has little slack.

**Cause of the CPU time.** The allocator took 15% of the samples, spread over dozens of callers that each allocate a vector for a run. In 0.5.0, futex calls had 2% of the samples, against 10%.
So the slack also pays for one further arena for each 40 MB, which makes four by default. One binary ran 3 million blocks of 2 kB with a budget of 2 GB and no slow writers:

| Arenas | Allocator's share of one profile | Of that, its lock | CPU s, alternating | Time to tip, s |
| --- | --- | --- | --- | --- |
| 1 | 16.0% | 8.6% | 52.3, 50.5, 53.5 | 17.5, 10.8, 11.4 |
| 4 | 7.7% | 2.0% | 36.3, 35.0, 47.5 | 6.5, 6.4, 8.4 |
| 8 | 5.8% | 0.9% | | |

A budget below 750 MB, or a machine with fewer than eight cores, keeps one arena.
