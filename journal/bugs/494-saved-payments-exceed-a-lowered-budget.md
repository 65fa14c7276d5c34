# 494: Saved payments exceed a lowered memory budget

**Found by** the model tester of the second fix of [125](125-payments-arrive-during-the-save.md), which caused it. It was in no release.

**Symptom.** A sidecar saved 7,000 payments of 11 kB, and was restarted with a budget of 100 MiB instead of 2,000. Its RSS reached 260 MiB, against a limit of 164.

**Cause.** A start read the whole file before it reserved any memory.

**Fix.** A sidecar refuses to start if a file is longer than any that its budget could have written, as it does with a budget that is too small for the largest body.

**Failed attempt.** Treating such a file as unreadable kept the RSS at 20 MiB. But the sidecar was `synced` while none of the payments returned, and only its log said so.

**Cost.** The budget can be lowered that far only after the payments are submitted, or their files deleted.

**Limit.** `config check` does not read these files, and so accepts that budget.

**Test.** `file_beyond_the_memory_budget_is_refused`.
