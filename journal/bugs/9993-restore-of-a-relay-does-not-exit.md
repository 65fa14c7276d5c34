# 9993: the restore of a follower does not exit while its own client dials it

**Open. Found by** the model tester of the last fixes, on real processes. It is the rest of 9205, and release 0.5.0 has it too.

**Symptom.** A follower without the fleet key dialed the restoring node with newer signed blocks. That committed them, stalled with `no_signer_quorum`, and had not exited after 100 s. Without the client it exited after 0.4 s, and with a fleet key after 0.9 s.

**Cause,** by reading. Such a client counts as a peer, so the node looks for no end of its mirror. But the client's only route to the signers is this node, so no lease arrives.

**Why it is open.** No fix was tried. The data is restored, and `SIGTERM` with a usual start ends it.

**Test.** None.
