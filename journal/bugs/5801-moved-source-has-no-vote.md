# 5801: a listed host that moved had no vote for 10 minutes

**Found by** the model tester of mixed fleets. Release 0.5.0 has no majority, and so lacks it.

**Symptom.** After its only source had moved to another address, a node committed in steps of up to 24 s for 600 s, in 5 of 5 runs.

**Cause.** `collect_votes` counted the address that DNS had dropped until it expired, and one of two is no majority.

**Fix.** An address no longer counts once the name's last answer lacks it, and its dials have failed for a full hold while an address of that answer was connected.
Counting only the last answers and the connected addresses was rejected: with a server that answers with subsets, liars that fill the slots would be a majority ([5601](5601-name-hides-absent-addresses.md)).

**A second bug, from reading that code.** Two names that swap addresses have equal sets for 10 minutes, and shared one vote. While both hosts were down, two liars of four were two votes of three.
Such items now count once for a block, and each against it.

**Cost.** The lag lasts until the old address has failed for 24 s. A dead peer that is listed twice counts twice against a majority.

**Tests.** `majority::address_that_a_name_has_left_loses_its_vote_after_a_full_hold` and `names_that_swap_addresses_keep_their_votes`.
