# 6001: a slow member keeps a node from its fast source

**Found by** the model tester of the header relay, on `3e05c4c0`, before any release.

**Symptom.** With one distant checkpoint, a member that sent four segments a second caused commit gaps of 46 to 51 s. Two honest archives at 40 Mbit/s caused 38 s.

**Cause.** The relay counted as stuck only while the next segment was missing for 1 s, and imported nothing that a member offered.

**Fix.** The relay runs only between checkpoints that are at most 16,384 blocks apart, and is stuck after 5 to 8 s without a new one, whatever arrives. An importer requests its own segments even if a member offers them.

**Test.** `distant_checkpoint_is_fetched_at_the_rate_of_the_sources`, which fails with the fix switched off. The finder's scripts now give 0.4 and 6.1 s.
