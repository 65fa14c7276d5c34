# 5801: a listed host that moves has no vote for 10 minutes (open)

**Found by** the model tester of mixed fleets. Release 0.5.0 has no majority, and so lacks it.

**Symptom.** After its only source had moved to another address, a node committed in steps of up to 24 s for 600 s, in 5 of 5 runs.

**Cause.** `collect_votes` counts the address that DNS has dropped until it expires, and one of two is no majority.

**Fix.** None yet. Counting the connected addresses and those of the last few answers should do; the last answer alone would bring back 5601 for a server that answers with subsets.
An untried lead: two honest names that swap addresses have equal sets for 10 minutes, and so share one vote.

**Test.** None yet. List one name, restart its host at another address, and update the name.
