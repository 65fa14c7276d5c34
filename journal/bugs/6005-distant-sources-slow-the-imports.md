# 6005: imports ignore the round trip

**Found by** the model tester of the header relay, on `3e05c4c0`, before any release.

**Symptom.** With sources 300 ms away and one checkpoint at 2 million blocks, the first commit took 35 s instead of 6.

**Cause.** An importer had 0.25 s of its recent rate in flight.

**Fix.** It may have twice its share of the rate times its last import's duration. The relay runs only between checkpoints that are at most 16,384 blocks apart.

**Test.** `distant_checkpoint_is_fetched_at_the_rate_of_the_sources`, which fails with the fix switched off. The finder's script now gives 6.9 s.
