# 295: a restarted holder looked as if it had rejected the held fork

**Found by** the model tester of the fix for [540](540-reconnect-hides-a-rejection.md).

**Symptom.** A holder returned on an empty directory, and downloaded the heavier, honest chain. Its client committed the held fork meanwhile.

**Cause.** A part of that chain is a lighter, conflicting claim, which counted as a rejection.

**Fix.** Only the process that held the blocks can reject them. It is known by its node id, which also covers an inbound holder's reconnect.

**Cost.** If a holder restarts before its client has seen the rejection, the client waits until the valid chain is the heavier, as in [530](530-rejected-fork-stalls-the-client.md).

**Test.** `lighter_branch_of_a_restarted_holder_is_no_rejection`.
