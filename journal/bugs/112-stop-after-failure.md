# 112: `stop` after a failure persisted half a block

**Found by** the model tester of the clients and connectors, from an earlier model tester's lead.

**Symptom.** An executor that discards in `start` and persists in `stop`, as documented, ended with 301 debits and 300 credits for 300 blocks.

**Cause.** The executor's thread called `stop` at every shutdown, also between a `Failure` and the next `start`, and if `start` had never succeeded.

**Fix.** It calls `stop` only if `start` has succeeded since the last failure.

**Nearby leads, fixed with it.** A position at height 2^64 - 1 overflowed in the feed; it is now a failure of the executor. A verdict was lost if
the engine closed its connection right after it, first in the socket's error path and then in the coordinator, where the failure replaced it.

**Cost.** None.

**Tests.** `stop_never_follows_a_failure_without_a_successful_start`, `position_at_the_maximum_height_is_an_executor_failure` and
`verdict_counts_if_the_engine_closes_right_after_it`.
