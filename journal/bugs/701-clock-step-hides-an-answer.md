# 701: heartbeats from before a clock step hide a signer's answer (partly open)

**Symptom.** A sole relay with a stolen key follows each answer of another signer with a heartbeat from before a backward step of that signer's clock.
That has the later date, so a stale follower stayed ready.

**Fix.** The committed height of an answer is due after 30 s, whatever later heartbeats say.

**What remains.** Such heartbeats still hide that the signer is not synced, or has another tip, for the length of the step.
Unlike commits, both may change in either direction, so only the dates order them.

**Tests.** `heartbeats_from_before_a_clock_step_hide_no_answered_commit`. `heartbeats_from_before_a_clock_step_hide_no_unsynced_signer` is expected to fail.
