# 639: faster statements fill the slow link of a follower of 0.3.0 (an upgrade step)

**Found by** the model tester of the fix of bug 632, which caused it.

**Symptom.** With 16 signers, no fleet key and a link of 300 kbit/s, a follower of 0.3.0 that listed all 16 was ready 6% of the time instead of 97%. Its commits continued. At 400 kbit/s, it was always ready.

**Cause,** from reading: a sender returns to the default rate only after a request for a pause, and 0.3.0 sends none.

**Not fixed.** The first idea was to give the higher rate only to peers that can pause. But the handshake has no feature bit for that, so a sender cannot tell the releases apart.
The fix of 632 stays, because that bug kept a follower unready for good, and this one ends with the follower's upgrade.

**Closed** with the support for programs of 0.3.0, and its test is deleted. A fleet upgrades every node to 0.4.0 first.
