# 478: no exported anchor ended the wait of a rewound signer

**Found by** the model tester of the fix of bug [284](284-shared-signature-ends-a-rewinds-wait.md), which caused it. No release has it.

**Symptom.** A deceived signer that was rewound below the fork signed nothing, and reported `syncing` with no reason. Three exported anchors did not help.

**Cause.** Each signed block raised the fork height, and an export ends at the signed block, so its checkpoint was never above the fork. Signed commits hid the stall.

**Fix.** The record keeps the height of the cut, and the last checkpoint that the removed chain then had. A checkpoint is compared with those, which do not rise.
The signer reports `header_unavailable` even while signatures keep its commits going.

**Cost.** 16 bytes of the record's padding, and one method of `Storage`, with a default.

**Later change.** Since [2008](2008-shared-checkpoint-ends-a-record.md), the checkpoint must contradict the removed chain.

**Tests.** `only_a_checkpoint_above_the_fork_ends_the_wait_of_a_rewound_signer` and `signer_that_waits_for_a_lost_chain_says_so_while_signatures_keep_its_commits_going`.
