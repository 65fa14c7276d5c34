# 5602: a ledger node's restore ends `confirmation_depth` blocks below the mirror's end (open)

**Found by** the model tester of the commit rule, as a regression of [220](220-work-of-invalid-blocks.md).

**Symptom.** A ledger node without signers restored a fresh export of 400 blocks. It exited at 300, and claimed that no recent work covered the rest.

**Cause.** An export has the headers above its last commit and not their bodies, so the last blocks never get their depth at an executed one. A sidecar has the same limit.

| Option | Result |
| --- | --- |
| A mirror's confirmation stands in for the bodies | Rejected. A mirror is not trusted, and its exporter may have run the built-in executor. Whoever writes it could leave out the invalid bodies, which is 220 again |
| Export the bodies of the unconfirmed headers | The right fix, and not attempted for lack of time. It adds to the mirror format |

**What changed.** The stall names the missing bodies and the checkpoint that ends the restore. Its code is still `mirror_above_limit`.

**Tests.** `restore_of_a_ledger_names_the_missing_bodies_and_ends_with_a_checkpoint`, and the expected failure `restore_of_a_ledger_reaches_the_last_block_by_the_work_rule`.
