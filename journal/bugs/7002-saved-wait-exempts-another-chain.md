# 7002: a saved wait for a majority exempted any chain after a restart

**Found by** the model tester of the core, on real processes.

**Symptom.** A node was stopped 22 s into a wait for a majority. At its next start the honest peers were down, and it committed a fork that it had never seen after 4 s.

**Cause.** The charge of [417](417-repeated-low-rate-wait.md) named no block, and the majority had come to share it.

**Fix.** `hold.json` has the charge of one block, and only its ancestors are exempt. The charge without a block counts only in the process that has waited.

**First attempt.** Without that second charge, a voided proof and a change of the best chain began the wait again, and three simulator tests exceeded 30 s.

**Cost.** After a restart during that wait, later blocks wait the full 24 s. Release 0.5.0 ignores such a `hold.json` with a warning.

**Test.** `majority::saved_wait_counts_only_for_the_blocks_that_have_waited`.
