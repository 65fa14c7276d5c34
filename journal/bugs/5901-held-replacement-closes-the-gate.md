# 5901: a held replacement kept the endpoint at error -28

**Found by** the second model tester of the payment fixes. It was in no release.

**Symptom.** After the loss of both copies of an unrelated record, every wallet call waited for the replay.

**Cause.** A held payment is never read for a replay, but counted as one that the replay still owed.

**Fix.** It is not replayable. A held `bumpfee` that the mempool refuses still cannot be released by sending it again.

**Test.** `held_replacement_leaves_no_replay_incomplete`. The tester's script failed before the fix and passes with it; this test was not run without the fix.
