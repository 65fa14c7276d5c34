# 4003: a limit on address space aborted the start

**Found by** the model tester of regressions, on real processes.

**Symptom.** Under `RLIMIT_AS`, one start in six aborted or panicked.

**Cause.** Nothing read the limit. A failed start also dropped the network's runtimes inside another runtime.

**Fix.** The check of the host refuses a low limit with both numbers, and likewise a cgroup without room for the ledger. The runtimes shut down in the background. A panic of a listener's task, which left the node running without it, ends the node.

**Test.** `low_address_space_limit_is_refused_with_both_numbers`, `ledger_must_fit_the_cgroup_beside_the_budget`, `panic_of_a_task_is_reported_to_the_driver`.

**Cost.** The minimum is for the worst case, so it refuses some limits under which a node happened to run.
