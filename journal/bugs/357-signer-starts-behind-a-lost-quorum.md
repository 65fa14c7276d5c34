# 357: a signer that started behind a lost quorum lowered the quorum tip

**Found by** the model tester of the fixes for signers, on real processes. Release 0.3.0 has it too.

**Symptom.** One signer stopped at 309. The other two reached 312, and one of them was lost. The first started with a source at 309 and was `synced`, so the quorum tip fell to 309. The follower was unready.

**Cause.** The fix of [bug 334](334-silence-lowers-the-quorum-tip.md) needs the lagging signer to have heard the quorum. Here it hears one key with a higher tip.

**Wrong guess.** That looked unfixable, because a stolen key gives the same inputs and must not make a signer unsynced. But the inputs are the same only if the third signer is lost as well.
No honest quorum is left then, so followers lose nothing if this signer is not synced.

**Fix.** A node keeps the lowest tip that each key has named since its start, and a key that it has not heard counts as having named any height. A signer is not synced below the height that a
quorum of those reaches, while a live signer still names it. One heartbeat of an honest signer therefore ends a false height for good. Only the tips from the start count, so a signer that
lags later does not withdraw the unconfirmed blocks as in [bug 339](339-signer-restart-withdraws-the-tip.md).

**Cost.** If one of three signers has been down since this one's start, a second that is stolen or deceived can keep it from being `synced`. Its commits and signatures go on.

**Limits.** A signer that hears no other is synced by itself, as a cold start needs. If the other's first heartbeat comes after that, the quorum tip falls until it arrives.

**Tests.** `signer_that_starts_behind_a_lost_quorum_is_not_synced` was the expected failure. `stolen_key_does_not_make_a_starting_signer_unsynced_beside_an_honest_one`,
`signer_that_starts_beside_a_lost_one_waits_only_for_the_first_tip_of_a_live_one` and `signer_that_hears_only_the_last_heartbeat_of_a_lost_quorum_is_not_synced` cover the limits.
On real processes the signer was `synced` and the quorum tip 309 before. With the fix neither showed in 500 samples, and both nodes were ready 2 s after the source had caught up.
