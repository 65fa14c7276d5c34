# 2264: a full disk during a download was blamed on the peers

**Found by** a model tester on real processes.

**Symptom.** With three honest holders, the node reported `snapshot_unavailable`, and replayed from genesis after two minutes.

**Cause.** Only the nested node of the transfer knew of the fault.

**Fix.** Its `disk_full` or `disk_error` is the node's stall, and pauses the bootstrap's timeouts.

**Test.** `disk_fault_is_the_stall_reason_and_causes_no_replay_or_other_target`.
