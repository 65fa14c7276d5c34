# 527: chains that had been the best stayed spooled beyond the quota

**Found by** a model reader of fork choice. It was shown only in a unit test, because the quota of 6 GB is no setting of the program.

**Symptom.** 16 liars outweighed each other in turn with cheap headers. All 15 losing chains stayed on disk: 7,470 records at a quota of 50.

**Cause.** A winning branch has no quota, and a reorg moves it into a spool without a check. It lives there as long as a peer pins it.

**Fix.** The two heaviest former winners stay. Once the others take twice the quota, the lightest becomes a branch of discarded headers, which is sent again if it wins.
The branches that grow from it are removed, or one header would protect it. If one of those was a challenger's, the hold gets a new deadline.

**Attempt.** The first version also discarded a winner that was being sent again, which is light until it is complete. It then never arrived.

**Cost.** None below 12 GB of spools.

**Test.** `former_winners_stay_within_the_spool_quota_and_can_win_again`.
