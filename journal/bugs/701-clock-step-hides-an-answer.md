# 701: heartbeats from before a clock step hide a signer's answer

**Symptom.** A sole relay with a stolen key follows each answer of another signer with a heartbeat from before a backward step of that signer's clock.
That has the later date, so a stale follower stayed ready.

**Fix.** The heights of an answer are due after 30 s, whatever later heartbeats say, and only an answer proves that a signer is synced.
A heartbeat that contradicts the last answer renews the lease at once, so a signer that becomes synced counts after one round trip.
A withdrawn tip stays hidden until the signer's chain is higher than it again; no commit depends on tips.

**Tests.** The three `heartbeats_from_before_a_clock_step_hide_*`.
