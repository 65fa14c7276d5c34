# 5602: a ledger node's restore ended `confirmation_depth` blocks below the mirror's end

**Open in part.**

**Found by** the model tester of the commit rule, as a regression of [220](220-work-of-invalid-blocks.md).

**Symptom.** A ledger node without signers restored a fresh export of 400 blocks. It exited at 300, and claimed that no recent work covered the rest.

**Cause.** An export had the headers above its last commit and not their bodies, so the last blocks never got their depth at an executed one. A sidecar had the same limit.

**Fix.** Without signers, an export writes up to twice the depth of those bodies as the manifest's `tail_pack`. The mirror offers them, and still confirms only its committed blocks, at which a restore ends.
The field is optional, so the format stays 1: release 0.5.0 ignores it, and removes the file with the old tail.

Letting a mirror's confirmation stand in for the bodies was rejected. A mirror is not trusted, and whoever writes it could leave out the invalid bodies, which is 220 again.

**Cost.** Each export with a new tip reads those bodies twice and writes them once, and the mirror keeps two such packs: about 100 MB each with 1 MB blocks and a depth of 100.

**What remains.** An export of 0.5.0 lacks them. One of a running node whose executor cannot revert may lack those that arrived after its last commit, since only a commit writes their index entries. The stall names the checkpoint that ends that restore.

**Tests.** `restore_of_a_ledger_reaches_the_last_block_by_the_work_rule`, `damaged_tail_pack_stops_no_executor_that_cannot_revert_and_the_next_export_replaces_it` and `restore_of_a_ledger_names_the_missing_bodies_and_ends_with_a_checkpoint`.

This fix caused [a restore that does not report its end](restore-misses-its-end-after-a-reconnect.md), and [one that fails on a corrupt tail body](corrupt-tail-body-fails-a-complete-restore.md). Both are fixed.

`export` also went on saying that every sidecar's restore needs the printed checkpoints. Signatures or a checkpoint of the config are enough, as real restores of a follower and a signer showed: `export_of_a_sidecar_asks_for_no_checkpoint_that_its_config_has`.
