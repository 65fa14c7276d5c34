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

**Limits.** The API's tip still falls to that of the lagging signer, which reports `synced`. The tips are kept in memory, so a follower that restarts meanwhile rolls its full node back.

**Tests.** `quorum_tip_that_falls_by_silence_withdraws_no_block_and_is_not_ready` and `signer_whose_source_is_replaced_withdraws_no_block`, in the core's adversary tests.
`silent_signer_withdraws_no_block_after_a_restart` shows what remains, and is expected to fail.
