# 3303: the endpoint serves wallets before the replay

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** After a power cut, the wallet selected the coin of an acknowledged payment for an unrelated one, which cancelled it.

**Cause.** The endpoint passed calls on as soon as the full node answered.

**Fix.** Calls that select coins, and transactions with a logged conflict or parent, wait for one replay. `uptime` reveals a restart between two polls. Other transactions cannot cancel anything, so they do not wait for a replay that can take 40 s.

**Tests.** `coins_are_neither_selected_nor_spent_again_before_the_replay`.

**Cost.** One more call for each poll and each such request. Those requests get -28 during a long replay.
