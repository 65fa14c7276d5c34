# 419: the thread limit and a DNS outage stopped the node

**Found by:** the model tester who replayed public bug reports.

**Symptom:** At `RLIMIT_NPROC`, `SIGHUP` panicked and commits stopped. With silent name servers, lookups used up the threads
or descriptors.

**Cause:** Reloads and API reads started threads on demand, and so did each save of the executor's state. Each lookup had its
own thread and up to three sockets, and those of `[sites]` were not counted.

**Fix:** Reads use 16 threads that start with the node. The executor saves inline if it gets no thread. All lookups share one
queue, limited to an eighth of the descriptors and a quarter of the threads.

**Attempts and limits:** While more lookups block than the limit allows, 167 with 4,096 open files, a name that would resolve
waits for its turn.

**Test:** `node_reloads_commits_and_serves_while_it_cannot_start_a_thread`;
`blocked_lookups_take_at_most_an_eighth_of_the_descriptors`, which saw 1,998 lookups before.
