# 334: one signer's silence made followers roll back valid blocks

**Found by** a model tester of the core, with a real litecoind.

**Symptom.** One signer's source hung at 300, and the chain reached 312. Another signer was killed. The lagging one became `synced` again, the quorum tip
fell to 300, and the follower invalidated 12 valid blocks on its full node and stayed ready.

**Cause.** Both roles forgot a signer's tip when its heartbeat expired, so silence had the effect of a withdrawal.

**Fix.** Each key's last tip while it was synced is kept. A signer stays behind until it reaches the height that a quorum has named. A follower has no
quorum tip, rather than a lower one, while a quorum has named a higher block of its main log and not withdrawn it. A full node is not rolled back without a quorum tip.

The first version also let a signer that said that it was not synced outweigh a synced one on a rival branch. The audit's `withdrawn_tip` case caught that.
Such a signer now counts only against one that lags.

The fix of bug 207 had added a second way: a signer whose source was replaced named its committed block in one heartbeat that still said `synced`. That
made a daemon test fail now and then. A heartbeat is now synced only if it names the main tip.

**Cost and limits.** The follower's API offers only signed blocks until the lagging signer has caught up. The tips are kept in memory, so the fault returns if both
the lagging signer and the follower restart while the other signer is lost.

**Tests.** `silent_signer_lowers_no_quorum_tip_and_makes_no_lagging_signer_synced` and `signer_whose_source_is_replaced_withdraws_no_block`, in the core's adversary tests.
`silent_signer_lowers_no_quorum_tip_after_a_restart` shows what remains, and is expected to fail.
