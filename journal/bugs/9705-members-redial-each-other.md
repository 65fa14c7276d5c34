# 9705: members without signers redial each other on a fast chain

**Found by** the model tester of the fixes, on real processes. The code before the fix of 8702 has it too.

**Symptom.** 32 members with a fleet key list each other and one outside peer. With a block every second, they made 1,843 dials in 60 s. All stayed ready.

**Cause,** from the code. The end of a search for votes closes the connections to members that have referred the node elsewhere, and the next search dials them again.

**Open.** No fix was tried. Naming the outside peer in `sources` avoids it. The repeated searches are those of [9702](9702-fleet-fills-its-own-inbound-slots.md), whose expected failure shows them without referrals.
