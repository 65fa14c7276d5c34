# 371: A resumed sidecar reports an old observation of its full node

**Found by** the model tester of the payment fixes. Release 0.3.0 has it too.

**Symptom.** A sidecar was paused for 12 s, and its full node wiped or paused meanwhile. After the resume, `/readyz` answered 200 for 50 ms or 8 s.

**Cause.** The 8 s without a reply were counted from the start of the next poll, which a paused process does not begin.

**First fix.** They were counted from the end of the last poll that was answered. A pause during a poll still restarted the count: after one of 13 s, the sidecar of a paused full node was ready for over 6 s.

**Second fix.** They are counted from the start of that poll's last request. A request that follows a gap of over 8 s does not count, because the poll has read the tip before it.

**Not built.** Counting from the start of the poll. Two polls of 4 s, as with slow calls or a long save, would make a full node `down` that answers every call.

**Cost.** After a pause or a call of over 8 s, `down` lasts one more poll: 0.3 s instead of 0.05 s. Two calls in a row that take 8 s together give `down`, also in separate polls.

**Limits.** As on any node, the API serves a snapshot until it is 12 s old. After a shorter pause, the previous one is served for about 1 ms.

**Tests.** `observation_expires_while_the_process_is_paused_between_polls`, `observation_expires_if_the_process_is_paused_after_the_last_reply_of_a_poll` and `request_renews_the_observation_unless_a_long_pause_precedes_it`.

**A frozen disk.** The model tester of fleets froze a follower's filesystem, and it stayed ready for 12 s on its last snapshot. A snapshot older than 5 s is now never `synced`; `/healthz` keeps its 12 s.
The test is `blocked_coordinator_is_unready_before_it_fails_the_health_check`.
