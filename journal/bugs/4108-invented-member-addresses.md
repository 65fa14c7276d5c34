# 4108: the addresses that one member invented were saved and passed on

**Found by** the model tester of lying peers, on release 0.5.0.

**Symptom.** A member claimed 200 addresses as its own. After it had left, 29 to 31 of the 32 addresses in the node's list for a new member were invented, and `addresses.json` had all 200.

**Cause.** The sender's own address in every Members frame counted as contact with a member there, like a handshake.

**Fix.** The book records the host on whose word an address is live. The addresses of that host's open connections, one each, replace its earlier claims.
One address for each connection alone would not do, since the member can reconnect.

**Rejected.** Passing on only the addresses that the node has dialed itself. The few members that everyone lists dial 12, so they could not refer the others to each other.

**Cost.** Of several members behind one host, those that have left are passed on only until another of them advertises an address.

**What remains.** A member can have one invented address passed on for each connection that it holds at once.

**Tests.** `member_that_claims_many_addresses_has_one_of_them_passed_on_and_saved`, `member_cannot_withdraw_the_address_of_another` and `connected_members_behind_one_host_are_all_passed_on`.
