# 4108: the addresses that one member invented were saved and passed on

**Found by** the model tester of lying peers, on release 0.5.0.

**Symptom.** A member claimed 200 addresses as its own. After it had left, 29 to 31 of the 32 addresses in the node's list for a new member were invented, and `addresses.json` had all 200.

**Cause.** The sender's own address in every Members frame counted as contact with a member there, like a handshake.

**Test.** `member_that_claims_many_addresses_has_one_of_them_passed_on_and_saved` is expected to fail.
