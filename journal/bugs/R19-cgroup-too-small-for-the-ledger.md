# R19: a start accepted a cgroup that was too small for the ledger

**Found by** a model reviewer of the code. By that reading, a cgroup of 1.5 GiB passed with default settings that may need 1.8 GB.

**Cause.** The check counted only `memory_budget`.

**Fix.** A cgroup must allow the budget, `ledger_memory` and 64 MiB together.

**Test.** `ledger_must_fit_the_cgroup_beside_the_budget`.
