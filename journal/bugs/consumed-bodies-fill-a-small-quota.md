# Consumed bodies filled a small staging quota

**Found by** the developer of the hold: `daemon_syncs_while_a_peer_is_killed_and_follows_a_block_and_a_reorg` failed once under load.

**Symptom.** With a `staging_quota` of 400 KiB, a node was `synced` with header 402 after a reorg, and never fetched that body.

**Cause.** Adjacent written runs shared an entry of up to 256 KiB, which counts against the quota until its last block is consumed. At the tip, that block lacks its confirmations. Bodies of unknown length get two thirds of the quota, which left room for two beyond such an entry. The third block of a reorg did not fit if the entry had just become full. The failed run has no status dump; the unit test has its quota, and stalls at the same block of the reorg.

**Fix.** Runs share an entry only up to 1/16 of the quota.

**Cost.** None at a quota of 4 MiB or more. Below that, the window has about 32 entries.

**Test.** `consumed_bodies_leave_a_small_quota_to_a_reorg_of_the_unconfirmed_blocks`.
