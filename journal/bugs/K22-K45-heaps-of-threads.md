# K22, K45: the RSS bound depended on the heaps of threads

**Found by** the model that reviewed the records of release 0.5.0.

| Bug | Symptom | Fix |
| --- | --- | --- |
| K22 | An embedding program exceeded the bound unless it set two `MALLOC_*` variables | It calls `chainsync::configure_allocator`, as `chainsync run` does |
| K45 | A [restore](../mirrors.md#wrong-guesses) had exceeded the bound, and no test covered the fix | With one arena, that restore took 79 MiB against a limit of 128. Every node now has one |

**Cause.** Each thread's heap kept its own peak, as in [3705](3705-serving-exceeds-the-rss-bound.md).

**Test.** `threads_share_one_heap`. No test repeats the restore of a million blocks.
