# 5901: a held replacement kept the endpoint at error -28

**Found by** the second model tester of the payment fixes. It was in no release.

**Symptom.** After the loss of both copies of an unrelated record, every wallet call waited for the replay.

**Cause.** A held payment is never read for a replay, but counted as one that the replay still owed.

**Fix.** It is not replayable. A held `bumpfee` that the mempool refuses is released by the rule of [5907](5907-waiting-payment-is-refused-when-repeated.md).

**Tests.** `held_replacement_leaves_no_replay_incomplete` and `held_bumpfee_that_the_mempool_refuses_is_sent_once_the_endpoint_gets_it_again`.
