# 536: the disputes of two relays took turns

**Found by** the model tester of the fix for [528](528-disputes-add-up-across-relays.md).

**Symptom.** The downstream relay's liar started first, and the upstream one's 21 s later. A client with a depth of 3 committed nothing for 65 s.

**Cause.** A dispute's notice had the height of the fork. So it also held the bodies that the other relay had just released.

**Fix.** A dispute holds only blocks whose bodies have not been served. A hold of the relay's own commits still withdraws them.

**Test.** `dispute_withdraws_no_served_body`.
