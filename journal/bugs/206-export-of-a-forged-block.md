# 206: a deceived signer exported its forged block, and a restart erased its conflict

**Found by** the model testers of the operator's tools and of signed fleets, on real processes.

**Symptom.** `anchor export` on a signer in `signer_conflict` pinned its forged block, and a new follower committed it. `verify`
printed `OK`. After a restart without members, the signer reported `header_unavailable`.

**Cause.** The conflict existed only in memory. The commit record had the contrary signatures, but the headers that link them to the
fork are in spools, which a restart deletes. The export ended at the committed height, which on a signer has only the work rule's security.

**Fix.** The commit record holds the conflict, on followers too, with the signatures that prove it. It ends when those keys are
[removed](231-key-replacement-ends-a-conflict.md), or when the contradicted blocks are no longer released. `anchor export` refuses during it, and `verify` prints `DISPUTED`, also
for a deep fork. With signers, the export ends at the last commit that a stored quorum or a configured checkpoint covers, so a deceived
signer that has not yet heard the quorum exports nothing forged either.

The same mistake was in three more places: conflicts were checked against the committed block and not the released one; the replacement of
any key cleared a conflict; and `rewind` deleted a quorum's contrary signatures, so the signer committed the fork again.

**Cost.** The record has one more flag, and 88 bytes during a conflict, in what was padding. Older releases ignore them. A restart no
longer clears a conflict between two quorums; the keys must be replaced, as the docs already said.

**Tests.** `conflict_outlives_a_restart_until_the_keys_of_its_quorum_are_removed` in the core's adversary tests, and
`deceived_signer_exports_no_forged_block_and_keeps_the_signatures_across_a_rewind` in the daemon's.
