# 6003: linked segments fill the header memory

**Found by** the model tester of the header relay, on `3e05c4c0`, before any release.

**Symptom.** With a budget of 32 MB and one checkpoint at 2 million blocks, the first commit took 35 s instead of 18.

**Cause.** A linked segment was kept for 10 s unless the main log had it.

**Fix.** Linked segments take at most a third of the header memory. The relay runs only between checkpoints that are at most 16,384 blocks apart.

**Test.** `distant_checkpoint_is_fetched_at_the_rate_of_the_sources`, which fails with the fix switched off. The finder's script now gives 20 s.
