# 275: a stale tip vouched for released blocks

**Found by** the model tester of the fix of bug 255, which was incomplete.

**Symptom.** 300 records became stale under a running node, starting among its released, uncommitted blocks. With only an honest peer, it committed
height 743 with the hash of a fork, and stalled with `deep_fork`.

**Cause.** An abandoned repair cut the log at a stale record. The next commit was checked against that tip, and each record also read the released
block's hash from the log again.

**Fix.** The committer keeps the released block's hash until the release is withdrawn, and checks every height up to it against that block. The log is
not cut while its record there is wrong; that record is repaired first.

**Test.** `stale_headers_around_the_released_block_are_not_committed`. Without the fix it ends in a stall; the wrong commit showed in the tester's script.
