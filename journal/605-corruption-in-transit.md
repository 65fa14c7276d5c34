# 605: corruption in transit banned an honest Bitcoin peer

**Found by** the model that listed the promises, as a contradiction in the docs: a peer is banned only on proof, but such corruption
was "blamed on the sender". A proxy that flips one bit of one block confirmed it: the only peer was banned.

**Cause.** The checksums of `block` and `headers` were never read, since verification covers every byte. But only the checksum
tells whose bytes those are.

**Fix.** The verifier checks that of every `headers`, and that of a block that fails verification. A mismatch closes the connection
and charges the payload as waste, like a reply that is broken off. Valid blocks cost no more than before.

**Cost.** A liar can avoid its ban with a wrong checksum. It gains no more than by breaking off before its last byte.

**Test.** `wrong_payload_bans_its_sender_only_with_a_valid_checksum`.

## Framing, and the native protocol

Corruption of the magic bytes, a length or an entry count still banned, and so did any corruption on the native protocol.

**Fix.** On Bitcoin's protocol, only content with a valid checksum is a violation. Anything else closes the connection, which a liar could do itself.
On the native protocol one wrong body is the same bytes from a liar and from a faulty link, so only repetition tells them apart. A node whose commits have waited
for 2 s, or whose tip is overdue, dials a listed address again 5 s after its first ban in an hour. A second ban holds.

**Not built.** A checksum in native frames. It would hash every body twice, and peers of release 0.3.0 have none.

**Cost.** A listed liar gets two lies an hour instead of one.

**What remains.** The sender of corrupt native bytes is still reported as banned. It stays so for the hour if the node does not need it, or it happens twice.

**Tests.** `corrupt_framing_bans_nobody`, `malformed_content_with_a_valid_checksum_is_a_violation` and `only_peer_is_dialed_again_after_one_wrong_body_but_not_after_two`.
`corrupt_native_body_bans_nobody` is expected to fail.
