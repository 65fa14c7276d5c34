# 361: a follower announced stored blocks that no listed key had named

**Found by** the model tester of the clients, on real processes. Release 0.3.0 has it too.

**Symptom.** A follower whose quorum was at 50 had 150 blocks, from a key that a reload had removed or from its time without `signers`. A client without signers committed 144 of them.

**Cause.** A node announces and serves its main log. [Bug 204](204-one-key-steers-the-fleet.md) kept unnamed blocks from entering it, but not those that were already there. A signer did the same with the headers of a removed source.

**Fix.** After a start or a change of the keys, a follower's claims end at the highest block that is committed, trusted or named by a quorum since, until that is its main tip. A signer's end at the tip that it has chosen.
Skeletons and headers end there too, unless the request names its last block.

**Considered and not built.** Cutting the main log. It would have to wait for heartbeats, and would discard staged bodies whenever the signers lag behind a restarted follower.

**Cost.** A restarted follower announces its uncommitted blocks only once it has heard a quorum, synced or not.

**Tests.** `follower_announces_no_stored_block_that_no_listed_quorum_has_named`, `signer_announces_no_block_that_only_a_removed_source_has_had` and, on a running node,
`follower_serves_a_stored_header_above_the_quorum_tip_only_by_name`.
