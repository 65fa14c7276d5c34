# 496: a full relay evicts the signer that has dialed it (open)

**Found by** the model tester of the fix of bug 485. Release 0.3.0 has it too.

**Symptom.** A member signer dialed a relay that did not list it. The relay had 4 inbound slots and 5 followers without the fleet key.
It evicted the signer, and neither it nor its followers committed for 60 to 102 s. With 0.3.0, the gap was 121 s.

**Cause,** from reading: statements do not count as a delivery, so the signer is idle after 20 s, and membership only orders the idle peers.
A synced signer redials after up to 15 s, and loses the slots to followers that dial every 2 s.

**Not attempted.** A new statement could count as a delivery, or members could be exempt from eviction. Either lets other peers keep slots for good, and was not tested.

**Test.** The expected failure `member_signer_keeps_its_slot_against_a_non_member`.
