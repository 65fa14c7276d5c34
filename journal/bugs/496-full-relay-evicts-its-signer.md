# 496: a full relay evicts the signer that has dialed it

**Found by** the model tester of the fix of bug 485. Release 0.3.0 has it too.

**Symptom.** A member signer dialed a relay that did not list it. The relay had 4 inbound slots and 5 followers without the fleet key.
It evicted the signer, and neither it nor its followers committed for 60 to 102 s. With 0.3.0, the gap was 121 s.

**Cause,** from reading: statements do not count as a delivery, so the signer is idle after 20 s, and membership only orders the idle peers.
A synced signer redials after up to 15 s, and loses the slots to followers that dial every 2 s.

**Fix.** The peer that is the first to relay a signer is never idle. That protects one connection for each key, so nobody can keep other slots with it.

**Tests.** `first_relay_of_a_signer_keeps_its_inbound_slot`, `full_relay_keeps_its_paths_to_the_signers`.
