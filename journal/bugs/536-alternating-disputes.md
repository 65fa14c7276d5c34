# 536: the disputes of two relays took turns

**Found by** the model tester of the fix for [528](528-disputes-add-up-across-relays.md).

**Symptom.** The downstream relay's liar started first, and the upstream one's 21 s later. A client with a depth of 3 committed nothing for 65 s.

**Cause.** A dispute's notice had the height of the fork. So it also held the bodies that the other relay had just released.

**Fix.** A dispute holds only blocks whose bodies have not been served. A hold of the relay's own commits still withdraws them.

**What remains.** The client's gap in the original script is now 40.7 s. The downstream relay had a hold of its own for 24 s of that, apparently after the upstream dispute; it was not traced.
A dispute and a hold can follow each other, because the bodies of held blocks are never released. Withholding nothing for a dispute would end that, and let
such a client commit a fork again (bug 248). Safety wins.

**Tests.** `dispute_withdraws_no_served_body`. `dispute_and_hold_withhold_bodies_for_one_gap_in_all` was expected to fail.

**Resolution.** [Commit limits](../peer-commit-limits.md) replaced the relayed holds and their tests. The test is now `disputes_and_holds_of_two_relays_delay_a_client_for_one_gap_in_all`.

**Closed** by [commit limits](../peer-commit-limits.md), which replaced the hold notices. The expected failure became `disputes_and_holds_of_two_relays_delay_a_client_for_one_gap_in_all`, which passes. The original script was not run again for this entry.
