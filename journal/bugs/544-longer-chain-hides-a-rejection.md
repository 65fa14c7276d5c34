# 544: a longer valid chain hid the holder's rejection

**Found by** the model tester of the fix for [540](540-reconnect-hides-a-rejection.md), which caused it.

**Symptom.** A holder rejected a branch of 100 blocks for a lighter one of 150. Its client had the invalid body, and stalled.

**Cause.** The conflict was tested at the height of the claim, where the held branch has no block.

**Fix.** A lighter claim above that branch's tip conflicts with it too.

**Test.** `peer_hold_ends_when_its_holder_has_moved_to_a_longer_lighter_branch_during_a_restart`.
