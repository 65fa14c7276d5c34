# 365: a signer that returned behind a lost quorum lowered the quorum tip

**Found by** the model tester of the fixes for signers, on real processes. Release 0.3.0 has it too. **Partly open.**

**Symptom.** The case of [bug 357](357-signer-starts-behind-a-lost-quorum.md), with a partition or a pause in place of the restart. The signer stayed `synced` at 309, and the quorum tip fell from 312.

**Cause.** The lowest tip of each key dated from the start of the process.

**Fix.** A signer forgets those tips while every other counts as lost. A heartbeat that was delayed by over 10 s sets none, since it may have been queued during the outage.

**What remains.** After an outage of under 21 s the signer stays `synced`. It then has the inputs of a slow link, on which heartbeats wait up to 20 s, with one signer lost and one key stolen.
The signer is also `synced` during the outage, as a cold start needs, so its first heartbeat afterward can lower the quorum tip until it has heard the other.

[The lease](../readiness-lease.md) does not close this. It proves how recent a statement is, but here the lost signer's last tip never arrives, and a stolen key can skip or answer nonces like its owner.

**Tests.** `signer_that_returns_behind_a_lost_quorum_is_not_synced`. `signer_that_returns_behind_a_lost_quorum_after_a_short_outage_is_not_synced` was expected to fail until the second fix.

**Second fix, for short outages.** When a signer is lost, it counts for each tip that another first named within the 21 s after its last heartbeat arrived. The second test now passes.
Counting a lost signer for every later tip failed two tests: it makes followers unready whenever one source lags by 5 s while a signer is down.

**Cost.** A stolen key that names a false tip in those 21 s stalls the last honest signer until the lost one returns. No working quorum exists then.

**Still open.** The signer is `synced` for those 21 s, and if the lost one was heard after the tip and named it only later.

**Third attempt, undone.** A lost signer counted for every tip that another had named before the loss. That closed the second case, and failed `stolen_key_does_not_make_a_starting_signer_unsynced_beside_an_honest_one`.
Both have the same heartbeats: one key names 112, the other names 100 and falls silent. In the first, its next heartbeat was lost; in the second, the tip is false. So no rule passes both.
The first 21 s equal a slow link in the same way. `signer_is_not_synced_behind_a_tip_that_a_lost_signer_may_have_named_last` is expected to fail.
