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

That left three faults. The first corrupt native byte was still a ban, which also ended the peer's hold, so a lighter fork could be committed.
A second one kept the only peer away for an hour. And corrupt Bitcoin framing never banned, however often it came.

## One rule for both protocols

**Fix.** Only invalid content under a valid checksum is proof, and that bans for the full hour again. Any other invalid input ends the connection like a close,
and the sender pays for its longest reply. It is banned if its next connection ends in the same way, before a delivery and within 60 s. A starved node dials
a listed address 5 s after every such ban, so no number of faults outlasts the repair of the path.

**Rejected.** A delay that doubles with each ban. A path that is faulty for ten minutes would then cost ten more. It would also bound nothing, because a liar that
breaks off is never banned.

**Cost.** A liar without checksums gets two lies instead of one. One that delivers between its lies is never banned, and is limited by its waste account.
A starved node hears it every 5 s. Of the `slow` seeds 41000000 to 41000999, 84 fail instead of 83. A path that corrupts two connections in a row before
either delivers still shows as `banned`, and ends that peer's hold.

**Tests.** `corrupt_native_body_bans_nobody`, `corrupt_headers_of_an_honest_proof_do_not_end_the_hold`, `only_peer_is_reached_after_its_path_has_corrupted_three_connections`,
`only_peer_is_dialed_again_after_a_ban_without_proof_but_not_after_one_with_proof`, `input_without_proof_bans_only_if_it_ends_two_useless_connections_in_a_row`,
`corrupt_framing_bans_nobody` and `malformed_content_with_a_valid_checksum_is_a_violation`.
The expected failure had the same input as `corrupt_body_is_banned` and the opposite assertion. Its path now corrupts one reply, and the liar's corrupts all.
