# 357: a signer that starts behind a lost quorum lowers the quorum tip

**Found by** the model tester of the fixes for signers, on real processes. Release 0.3.0 has it too. **Open.**

**Symptom.** One signer stopped at 309. The other two reached 312, and one of them was lost. The first started with a source at 309 and was `synced`, so the quorum tip fell to 309. The follower was unready.

**Cause.** The fix of [bug 334](334-silence-lowers-the-quorum-tip.md) needs the lagging signer to have heard the quorum. Here it hears one key with a higher tip, exactly as if that key were stolen or deceived,
which must not make it unsynced. No attempt was made.

**Expected failure.** `signer_that_starts_behind_a_lost_quorum_is_not_synced`.
