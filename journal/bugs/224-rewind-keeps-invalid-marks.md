# 224: `rewind` kept invalid marks, and the node committed the same fork again

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** An engine had rejected a valid block, so the node committed a liar's fork. The operator fixed the engine and rewound the node, which
committed the fork again. `invalid-blocks clear` needs a running node, so it raced with those commits.

**Cause.** `Store::rewind` kept every mark, and the command did not mention them.

**Fix.** It removes the marks above its height and prints each, with `reconsiderblock` for a sidecar. A block that is invalid is rejected again.

The same tester found that the repeat of an interrupted `rewind` omitted the replacement of the signing key, because it removed no more blocks.
A signer now always gets that step.

**Tests.** `rewind_removes_the_invalid_marks_above_its_height` and `repeated_rewind_of_a_signer_names_the_key_replacement`, in the daemon's tests.
