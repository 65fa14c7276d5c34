# 7203: a restore never ended beside an engine that was ahead of the backup

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** The engine had kept its state after the loss of the data directory. The restore committed nothing and did not exit, and the stall named remedies that could not work.

**Cause.** An executor above the commit limit is not attached, and a restore looked for its end only with an attached one.

**Fix.** Once the mirrors can raise the limit no further, the restore exits with 1 and names the remedies.
Committing the mirror's blocks anyway was rejected: nothing shows that the engine has executed them, and not a fork.

**Test.** `restore_beside_an_engine_that_is_ahead_names_the_remedy`.
