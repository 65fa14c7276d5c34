# 3704: commits waited behind writes on a slow disk

**Found by** the model tester of limits, on real processes.

**Symptom.** On a volume of 2 MB/s, commit gaps were 50 to 67 s.

**Cause.** Each serial operation of a commit waited for a further write of up to 8 MiB.

**Fix.** A commit that has lasted 2 s admits no write. That alone gave 40 s, because four writes were already in progress. So a write is also limited to 0.5 s at the rate of the last one, but at least 1 MiB. The longest gap is now 12.5 s.

**Test.** `slow_commit_admits_no_write`, `length_of_a_write_follows_the_rate_of_the_disk`.

**Cost.** Writes pause for the rest of a sync that takes over 2 s.
