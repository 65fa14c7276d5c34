# 371: A resumed sidecar reports an old observation of its full node

**Found by** the model tester of the payment fixes. Release 0.3.0 has it too.

**Symptom.** A sidecar was paused for 12 s, and its full node wiped or paused meanwhile. After the resume, `/readyz` answered 200 for 50 ms or 8 s.

**Cause.** The 8 s without a reply were counted from the start of the next poll, which a paused process does not begin.

**Fix.** They are counted from the end of the last poll that was answered.

**Limits.** A pause between the last reply of a poll and its end still restarts the count.

**Test.** `observation_expires_while_the_process_is_paused_between_polls`. `observation_expires_if_the_process_is_paused_after_the_last_reply_of_a_poll` is expected to fail. Counting from the last request was not tried.
