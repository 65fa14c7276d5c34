# 9601: the heap's free chunks exceeded the RSS bound of a large budget

**Found by** an alternating benchmark against release 0.5.0 on an idle VM with 32 cores.

**Symptom.** With blocks of 2 kB and a full budget of 2 GB, peak RSS was 2,102 MB against a bound of 2,067. The sync also took 40% more CPU time than with 0.5.0.

**Cause.** The node assumed that the heap is no larger than the peak of its reservations since the last trim. But allocations move across the free chunks and leave them resident,
by an amount that grows with the heap, and only the fixed 64 MiB covered it. A trim also waited behind all queued verifications. The CPU time went to the single arena: mostly its lock, and the search of its bins.

**Fix.** Nothing may reserve 1/12 of the budget above 256 MiB, and a trim goes first in its queue. That slack also covers further arenas: four with the default budget on 16 cores. See [the measurements](../allocator.md#slack-in-a-large-budget).

**Test.** `reservations_of_a_node_leave_room_for_the_free_chunks`, `first_job_overtakes_the_queued_ones` and `only_a_large_budget_on_many_cores_gets_further_arenas`. They check the mechanism. No test in CI fills a budget of this size.

**Cost.** The default budget buffers 145 MB less, besides the slack of [9805](9805-no-slack-in-a-medium-budget.md). `configure_allocator` takes the budget too.
