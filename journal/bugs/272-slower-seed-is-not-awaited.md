# 272: the first commit did not wait for the peers of a slower seed

**Found by** the model fixer of signers, from a lead of the model tester of the clients.

**Symptom.** The first seed named a liar with a lighter fork, and the last an honest peer. The node committed the fork in 3 of 6 starts.

**Cause.** The round of dials awaited listed names, but no seed. Addresses also enter the book only once a second, so any later answer was dialed a second after the first.

**Fix.** Within the round's 4 s, commits wait for each pending seed and for its addresses to enter the book.

**Cost.** With discovery, the first commit above the last checkpoint comes about a second later, or up to 4 s if a seed does not answer.

**Test.** `first_commit_waits_for_the_peers_of_a_slower_seed`. On real processes, 0 of 6 starts then committed the fork.
