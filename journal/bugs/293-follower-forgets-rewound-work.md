# 293: a follower forgot the work that a rewind had removed

**Found by** the model tester of the fix for [284](284-shared-signature-ends-a-rewinds-wait.md). Release 0.3.0 has it too.

**Symptom.** A node was rewound from 380 to 100, ran as a follower for 3 s, and then got its signing key. It committed a lighter fork above 250.

**Cause.** On a follower, any signed block above the fork height ended the record of that work, even one that the removed chain had too.

**Fix.** A follower applies the rule of bug 284: such a block only raises the fork height.

**Cost.** A signer that was such a follower waits like one that was rewound directly. If it was rewound below the fork of a heavier forged chain, it is `synced` as a follower,
and after its promotion stalls with `header_unavailable` until a new checkpoint. Release 0.3.0 resumed.

**Test.** `follower_keeps_the_work_that_a_rewind_removed_until_a_signature_contradicts_it`.
