# 3410: a short or forbidden tail stopped a restore

- **Found by** the model tester of the operator's tools.
- **Symptom.** With a truncated tail, or 403 for a missing one, a restore from intact packs stayed at height 100 of 900.
- **Cause.** Both errors counted as temporary, and only corruption and 404 dropped the tail.
- **Fix.** Every error drops the tail. Each poll checks it again, and restores it once it is valid, so no list of lasting errors is needed.
- **Test.** `short_or_forbidden_tail_does_not_prevent_a_restore_to_a_checkpoint` and `tail_that_becomes_readable_confirms_the_last_blocks`.
- **Cost.** One more request in each poll of a mirror with a damaged tail.
