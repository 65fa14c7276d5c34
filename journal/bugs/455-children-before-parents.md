# 455: Children are announced before their parents

**Found by** the model tester of the clients and connectors. Release 0.3.0 has it too.

**Symptom.** 100 wallets sent 20 payments each from their own change. After 180 s, the network had about 1,080 of them.

**Cause.** The newest transactions go first, so that a backlog delays no payment. Their parents were in the backlog, and the peer dropped the orphans.

**Fix.** A transaction is preceded by those of its ancestors that are due. `getmempoolentry`, which was already called for the fee, names the parents.

**Test.** `parents_in_a_backlog_are_announced_before_their_newer_children`.

It once counted an orphan although the parent was announced 0.1 s before its child. `litecoind` delays a request by 2 s more if 100 are in flight at the announcement, and reordered its requests in 25 of 80 runs.
The test's peer now has the `relay` permission, which removes that delay, so its orphans show the order of the announcements.
