# 9209: a backup whose unconfirmed headers a reorg had replaced was `DAMAGED`

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** With a later checkpoint among those heights, `verify --mirror` called intact files corrupt, and advised a copy with the same bytes.

**Cause.** A conflict with a checkpoint failed its file, also in the tail.

**Fix.** There it gives `INCOMPLETE`, with the advice to export again. It is not `OK`, since the mirror lacks that checkpoint's header.

**Test.** `tail_that_a_checkpoint_excludes_is_no_damage`.
