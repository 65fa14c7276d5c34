# 334: one signer's silence made followers roll back valid blocks

**Found by** a model tester of the core, with a real litecoind.

**Symptom.** One signer's source hung at 300, and the chain reached 312. Another signer was killed. The lagging one became `synced` again, the quorum tip
fell to 300, and the follower invalidated 12 valid blocks on its full node and stayed ready.

**Cause.** Both roles forgot a signer's tip when its heartbeat expired, so silence had the effect of a withdrawal.

**Fix.** A follower keeps each key's last tip while it was synced. While a quorum has named a higher block of its main log and not withdrawn it, the sidecar
does not roll its full node back. The follower is unready by [the rule for stolen keys](302-stolen-key-keeps-a-follower-ready.md).

**Failed attempts.** Keeping the lagging signer unsynced [stalled fleets](439-signers-wait-for-old-heights.md), and removing the quorum tip
[withdrew every unconfirmed block](339-signer-restart-withdraws-the-tip.md). Both were undone.

The first version also let a signer that said that it was not synced outweigh a synced one on a rival branch. The audit's `withdrawn_tip` case caught that.
Such a signer now counts only against one that lags.

The fix of bug 207 had added a second way: a signer whose source was replaced named its committed block in one heartbeat that still said `synced`. That
made a daemon test fail now and then. A heartbeat is now synced only if it names the main tip, and a signer
waits 3 to 6 s for its new source before it says that it is not synced. That test still failed in 4 of 32 runs, because each reload also reset the heartbeat timer; an unchanged key now keeps it.

**Second fix.** The lagging signer still became `synced`, so the API's tip fell to its own. It now stores the height that a synced quorum named above its tip, and stays behind until it
reaches that or enough signers withdraw it. Unlike in the first attempt, an unsynced signer at or above its tip withdraws too, and the height binds only while a live signer still names it.

A follower that restarted had no last tips, and rolled its full node back. Against a lagging signer, a key that has named no tip since the start now counts for the stored main tip.

**Cost.** With one signer lost and one lagging there is no synced quorum, so followers are unready and offer only committed blocks. Their full nodes keep the others.

**Tests.** `quorum_tip_that_falls_by_silence_withdraws_no_block_and_is_not_ready` and `signer_whose_source_is_replaced_withdraws_no_block`, in the core's adversary tests.
`silent_signer_withdraws_no_block_after_a_restart` and `silent_signer_makes_no_lagging_signer_synced` cover the second fix, and
`height_that_is_withdrawn_or_that_no_signer_names_keeps_no_signer_unsynced` its limits. Only the signer's part was repeated on real processes.
