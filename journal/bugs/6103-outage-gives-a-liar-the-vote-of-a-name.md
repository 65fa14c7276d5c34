# 6103: an outage of 24 s gave a liar the whole vote of a name

**Found by** the model tester of the fixes. The fix of [5801](5801-moved-source-has-no-vote.md) caused it, and no release has it.

**Symptom.** A name had an honest address and a lying one, and the honest host was down for 76 s. The node committed the liar's lighter fork before that host returned, 6 s after the fork appeared.
That happened in 3 of 3 runs with a name server that answered with each address in turn, and in 1 of 1 with one that omitted the host while it was down.

**Cause.** `iter_current_addresses` dropped an address that the last answer lacked once its dials had failed for 24 s. That outage did not have to overlap the fork's hold, so the fork waited for nothing.

**Fix.** That rule is removed: an address counts until it expires, 10 minutes after the last answer that had it.
Dropping only an address that no answer has had since its first failed dial was rejected. It covers the rotating server, but a name with health checks gives the same answers for an outage as for a move.

**Test.** `majority::outage_of_an_address_does_not_give_a_liar_the_vote_of_its_name`, for both name servers.

**Cost.** 5801 is open again: commits can be 24 s late for 10 minutes after a listed host moves.

**Limit.** An address that no answer has had for 10 minutes is no longer listed, whatever the reason. The name then votes like its remaining addresses.
