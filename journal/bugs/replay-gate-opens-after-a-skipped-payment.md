# The endpoint accepted a conflict of a payment that the replay had skipped

**Found by** CI under load: `coins_are_neither_selected_nor_spent_again_before_the_replay` failed once, and then in 10 of 32 runs with 8 copies on one core. With the fix, it failed in none of 32.

**Symptom.** After a restart of both processes, the endpoint acknowledged a spend that paid less than the logged payment of the same coin, and so cancelled that payment.

**Cause.** A call that waits for the replay locks its inputs during each check. The replay skips a payment with a locked input, but still counted as finished, which admitted the call. A child that was refused before its parent was accepted was left out in the same way.

**Fix.** The gate opens only when no missing payment is still due (`Replay::is_complete`).

**Cost.** After such a skip, the calls wait for one more poll, 250 ms.

**Test.** `replay_that_skips_a_locked_input_is_incomplete`, and the test above.
