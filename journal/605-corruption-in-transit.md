# 605: corruption in transit banned an honest Bitcoin peer

**Found by** the model that listed the promises, as a contradiction in the docs: a peer is banned only on proof, but such corruption
was "blamed on the sender". A proxy that flips one bit of one block confirmed it: the only peer was banned.

**Cause.** The checksums of `block` and `headers` were never read, since verification covers every byte. But only the checksum
tells whose bytes those are.

**Fix.** The verifier checks that of every `headers`, and that of a block that fails verification. A mismatch closes the connection
and charges the payload as waste, like a reply that is broken off. Valid blocks cost no more than before.

**Cost.** A liar can avoid its ban with a wrong checksum. It gains no more than by breaking off before its last byte.

**Open.** Corruption of a message's magic bytes, length or entry count still bans. Those bytes are indistinguishable from a liar's
malformed frame, for which the tests require a ban. The native protocol has no checksum at all.

**Tests.** `wrong_payload_bans_its_sender_only_with_a_valid_checksum`, and `corrupt_framing_bans_nobody`, which is expected to fail.
