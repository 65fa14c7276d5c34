# 8001: an unlogged original cancelled the parent of an acknowledged payment

**Found by** the model tester of the payment fixes, on real processes.

**Symptom.** As in [7106](7106-unlogged-original-returns-after-a-kill.md), but the endpoint had acknowledged only a child of the replacement.

**Cause.** That fix asked only whether the conflict itself was acknowledged.

**Fix.** Its acknowledged descendants count too. An ancestor has no logged fee rate, so each direct conflict of it waits for its replay.

**Test.** `unlogged_original_does_not_replace_the_parent_of_an_acknowledged_payment_after_a_kill`.
