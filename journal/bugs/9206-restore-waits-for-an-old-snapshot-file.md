# 9206: the restore of a node that was seeded with `snapshot_file` never ended

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** `export` and the test printed `OK`, and the restore stalled with `executor`.

**Cause.** The config still named the seed, whose signatures newer ones had replaced. A node with that key takes no other snapshot.

**Fix.** The guide's restore clears the key.

**Test.** `documented_restore_ignores_the_snapshot_file`.
