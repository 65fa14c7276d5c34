# 132: An invalid branch loses the payments that arrive during the save

**Found by** the model tester of the second fix of [125](125-payments-arrive-during-the-save.md). The first fix of 125 missed it.

**Symptom.** With thousands of waiting payments and 10 new ones a second, each invalid branch lost 17 to 25, without a log line. With 10 waiting, it lost 0 to 5. A rollback with 7,000 payments of 11 kB lost 25 of 41 new ones.

**Cause.** The save before a reorg listed the mempool once, and then read and wrote for seconds before the offer. Before a rollback, the write could use up the 5 s, so no further listing ran.

**Fix.** After the write, a save that found new payments lists again before a reorg too, up to three times and within 2 s. A rollback also has at least those 2 s.
With a large mempool, four branches now lost 0 to 2, and two rollbacks none. With 0.1 s for each call, two branches lost 2 and 5.

**Not built.** Listing until no id is new, as before a rollback. Every poll on another branch saves, so steady payments and slow calls would add the whole timeout to each.

**Cost.** Up to 2 s and one call before a rollback or an offer. With 0.7 s for each call and 10 new payments a second, the model tester of the fix saw the verdict 4 to 7 s later, and `down` in four of four
rounds, against none before. Slow calls gain little: three branches lost 63 instead of 69 at 0.7 s, 42 as before at 0.45 s, and 16 instead of 23 at 0.25 s.

**Limit.** A payment that arrives after the last listing is still lost ([128](128-save-misses-a-slow-reorg.md)).

**Test.** `payment_that_arrives_during_the_save_outlives_an_invalid_branch`. The rollback's 2 s were checked only with the tester's script.
