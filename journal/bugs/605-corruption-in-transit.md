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

That left three faults. A native ban also ended the peer's hold, so one corrupt header reply could commit a lighter fork. A second ban kept the
only peer away for an hour. And corrupt Bitcoin framing never banned, however often it came.

## Repeated corruption, and the hold

**Fix.** A ban that a valid checksum backs lasts the full hour again. After every other ban, a node whose commits have waited 6 s dials a listed address in 5 s, and the sender pays for its longest
reply. A hold outlasts such a ban and dials at once, unless the sender's previous connection ended in the same way and it has delivered nothing since.
Corrupt Bitcoin input bans when it repeats like that.

**Failed attempt.** Native input was also made to ban only when it repeats. The expected failure passed, and a faulty path cost no ban. But the promised bans for a
wrong body, false pieces and an invalid signature were gone: a liar that delivers between its lies was never banned, and `main_job.toml` and `false_pieces.toml` ended with no ban at all.
It passed them only with checkers that counted such a liar as banned, so it was undone. The two are the same bytes, and no rule can ban one and spare the other.

**Rejected.** A delay that doubles with each ban. A path that is faulty for ten minutes would then cost ten more. It would also bound nothing, because a liar that
breaks off is never banned.

**Cost.** A starved node hears a listed native liar every 5 s, and a hold waits for it as for one that reconnects. On a slow link that caused [538](538-banned-liars-refill-a-slow-link.md).

**What remains.** The sender of corrupt native bytes is reported as banned, and stays so for the hour if the node does not need it.

**Tests.** `corrupt_headers_of_an_honest_proof_do_not_end_the_hold`, `only_peer_is_reached_after_its_path_has_corrupted_three_connections`,
`only_peer_is_dialed_again_after_a_ban_without_proof_but_not_after_one_with_proof`, `corrupt_input_bans_only_if_it_ends_two_useless_connections_in_a_row`,
`corrupt_framing_bans_nobody` and `malformed_content_with_a_valid_checksum_is_a_violation`. `corrupt_native_body_bans_nobody` was expected to fail.

## Checksums

[Frame checksums](../frame-checksums.md) replaced the rules for repeated input and for dials during a ban, and closed the rest.

**Tests.** `corrupt_native_body_bans_nobody`, `no_flipped_bit_is_a_violation_or_alters_what_is_accepted` and `input_without_a_valid_checksum_never_bans`.
