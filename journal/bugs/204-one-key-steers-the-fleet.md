# 204: one stolen key steered the whole fleet

**Found by** the model tester of signed fleets, on real processes.

**Symptom.** A follower without a quorum of fresh heartbeats took a branch that one stolen key had signed, and announced it to the
archives that were the signers' sources. All signers then committed and signed it. The same key could make the follower store
266,144 headers, past the quota for one key.

**Cause.** Without heartbeats, `select_tips` extended the main log along any single signature, so that the next follower could see
which block the signatures share. The main log is what a node stages, announces and serves. Named blocks are requested up to 512
above the main tip, so each extension also moved that bound.

**Fix.** The extension is deleted: the main log ends at what a quorum has named. A single signature stays in a spool and is served
only by name. The next follower now requests named blocks from peers that relay any current statement, not only heartbeats, and counts
the 512 from that peer's pin if its first quorum depends on the block.

**Considered and not built.** A separate announced tip below the main tip. Serving reads the store directly, on both protocols, so
every reader would have needed the limit.

**Cost.** A follower behind a follower that has no heartbeats cannot link two signatures that are over 512 blocks apart. It waits
for a closer pair. Such a relay also stores only the signatures of blocks in its main log.

**Tests.** `signers/named_blocks.rs` in the core's adversary tests: `follower_without_heartbeats_neither_stages_nor_announces_the_branch_of_one_key`
(main tip 230 instead of 100 without the fix), `one_key_cannot_raise_the_height_up_to_which_named_blocks_are_fetched` (1,600 instead of 100), and
`empty_follower_without_heartbeats_commits_behind_a_relay_that_claims_only_the_signed_block`.
