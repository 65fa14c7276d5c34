# 444: a follower did not fetch the tip that its synced quorum needed

**Found by** the audit's `withdrawn_tip` case, which failed in 4 of 24 runs on the Bitcoin chain, as it does with 0.3.0.

**Symptom.** Two synced signers were on different branches, and a syncing one agreed with the first. The follower had no quorum tip, and stalled with `header_unavailable`.

**Cause.** A follower stops fetching claims once a quorum of tips is located, and counted the syncing signer's among them. Only the requests by name were left for the
second branch. I did not trace why those missed it; they are sized by the peer's measured rate.

**Fix.** While a quorum of signers is synced, only their tips count for that decision.

**Test.** `follower_fetches_the_claim_that_a_synced_quorum_depends_on` in the core's adversary tests. The audit's case then passed 72 of 72 runs, half on each chain.
