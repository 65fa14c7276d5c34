# 514: a heavier chain that forks below the commits is spooled without a quota

**Found by** a model's reading of the code, and confirmed in a unit test: 990 records were stored under a quota of 50. It was not run on real processes.

**Cause.** The heaviest chain is exempt from the spool quota, because it is about to enter the main log. One that forks below the irreversible
height never does.

**Fix.** The exemption requires a fork at or above that height. Beyond the quota its headers are verified and discarded, so its work still counts
and the `deep_fork` stall is unchanged.

**Cost.** If that chain can win later, its discarded headers are fetched again.

**Test.** `heavier_fork_below_the_irreversible_height_stays_within_the_spool_quota`.
