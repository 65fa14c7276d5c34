# 5801: a listed host that moved has no vote for 10 minutes

**Found by** the model tester of mixed fleets. Release 0.5.0 has no majority, and so lacks it.

**Symptom.** After its only source had moved to another address, a node committed in steps of up to 24 s for 600 s, in 5 of 5 runs.

**Cause.** `collect_votes` counts the address that DNS has dropped until it expires, and one of two is no majority.

**Open.** One attempt dropped an address once the name's last answer lacked it, and its dials had failed for a full hold while an address of that answer was connected.
That caused a wrong commit ([6103](6103-outage-gives-a-liar-the-vote-of-a-name.md)), and was undone: neither the answers nor the dials tell a move from an outage behind a name with health checks.
Counting only the last answers and the connected addresses was rejected: with a server that answers with subsets, liars that fill the slots would be a majority ([5601](5601-name-hides-absent-addresses.md)).

**A second bug, from reading that code.** Two names that swap addresses have equal sets for 10 minutes, and shared one vote. While both hosts were down, two liars of four were two votes of three.
Such items now count once for a block, and each against it.

**Cost.** A dead peer that is listed twice counts twice against a majority.

**Tests.** `majority::moved_host_has_the_vote_of_its_name` is expected to fail. `names_that_swap_addresses_keep_their_votes` shows the second bug.
