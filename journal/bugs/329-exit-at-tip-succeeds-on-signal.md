# 329: `run --exit-at-tip` reported success when it was stopped early

**Found by:** the second model tester of the operator's tools.

**Symptom:** After `SIGTERM` at height 23 of 900, the exit code was 0.

**Cause:** A signal ended the loop in the same way with and without the option.

**Fix:** With the option, a signal before the tip closes the store as usual and exits with 1.

**Test:** `exit_at_tip_fails_if_the_node_is_stopped_before_the_tip`.
