# 528: the disputes of several relays added up

**Found by** the model tester of the fix for [257](257-holding-node-hides-its-chain.md), which caused it.

**Symptom.** Two relays in series each had a liar with a shallow fork, 21 s apart. A client with a depth of 3 had a gap of 40.9 s.

**Cause.** Each relay withheld bodies for 24 s from the start of its own dispute.

**Fix.** That time also counts while the relay passes on a Hold.

**Cost.** A challenger that comes late in an upstream hold protects such a client only for the rest of the 24 s.

**Test.** `dispute_gets_only_the_time_that_a_relayed_hold_has_left`.
