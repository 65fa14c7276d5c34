# 2011: a signer did not flag its wait for a low work rate

**Found by** the model tester of the second fix for [2005](2005-follower-confirms-a-held-fork.md), which caused it. Release 0.3.0 has it too.

**Symptom.** A signer held a fork with about two thirds of the work rate, and was stopped for 28 s. Its follower had the bodies from a liar. The follower's client, with the same depth, committed 600 blocks of the fork. The signer committed the honest chain.

**Cause.** The flag left that wait out, because each client waits by itself. But the client's deadline can pass before the signer has decided.

**Fix.** Every held block sets the flag. A direct client of the signer gets no notice of that wait; with its only peer down, it is in the situation of [218](218-eclipse-with-enough-work.md).

**Cost.** The follower's clients also wait for the signer's deadline. On an honest chain at 72% of the rate, their longest gap was 24.2 s before and 24.1 s after, with depths of 30, 50 and 70.

**Test.** `signer_flags_the_wait_for_a_low_work_rate`. The original script commits the honest chain in 3 of 3 runs.
