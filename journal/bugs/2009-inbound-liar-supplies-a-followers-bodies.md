# 2009: an inbound liar gave a follower the bodies of a held fork

**Found by** the model tester of the first fix for [2005](2005-follower-confirms-a-held-fork.md).

**Symptom.** A client of both that follower and the holding signer committed the fork in 0.5 s.

**Cause.** The follower confirmed every header whose body it had.

**Fix.** The second fix for 2005, with its limit and its cost. The original script commits the honest chain.

**Test.** `follower_confirms_only_its_own_depth_above_the_signed_height`.
