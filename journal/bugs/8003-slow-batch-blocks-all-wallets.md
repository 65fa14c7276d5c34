# 8003: a slow batch with `send` blocked every wallet

**Found by** the model tester of the payment fixes, on real processes. The fix of [7104](7104-concurrent-sends-select-one-coin.md) caused it, and no release has it.

**Symptom.** A payment waited behind `send` and `waitfornewblock`. Its client left, found nothing with `listtransactions`, and called again. Both calls ran.

**Cause.** The lock covered the other calls of the part, and the wait for it had no limit.

**Fix.** The calls that select coins are parts of their own. The wait shares the admission's 5 s, and then nothing runs. The wallet's coins are checked after it, and so is the evidence that it broadcasts (8005).

**Tests.** `payment_of_a_wallet_waits_for_no_slow_call_and_only_briefly_for_a_slow_send` and `slow_call_is_in_no_part_with_a_payment_of_the_wallet`.
