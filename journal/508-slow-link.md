# 508: liars stretch a gap beyond 30 s on a slow link (partly fixed)

**Found by:** the simulator's `search --workload slow`, and on real processes by the model tester who checked fleets' histories.

**Symptom:** 161 of the seeds 41000000 to 41001999 had a gap over 30 s. In some, members that were taken over filled 85 to 98% of the link for good.

**Cause of that part:** A member kept its allowance of 32 kB/s whatever the link. Its equal part of a slow link is below that, so it was never closed.

**Fix:** While unrequested input delays the next block, a member above 4 kB/s of it is closed like any other peer. If that input exceeds all payloads,
this applies after 2 s, and also while no copy of the block gets through.

| Version | Failures of 2,000 |
| --- | --- |
| Before | 161 |
| Members lose their allowance, by a decaying rate | 156 |
| The rate also counts long messages that are seconds apart | 155 |

That is far less than the half that `late-head.md` estimates to be avoidable.

**Still open:**

- 135 of the 155 have liars that break off or send wrong bodies. With N of them, a link time T for a reply and an honest time H for a body, no order finds the honest peer in time
  with a probability above (k + 1) / (N + 1), where k = floor((30 s - H) / T). See `late-head.md`. Not all of these seeds are forced.
- Dozens of flooders take seconds to be noticed, which a peer that needs 15 to 18 s cannot spare. In one traced seed, the dials that protect a hold brought them back at once.
  Those were left, because a postponed dial could end an honest hold.
- Among dozens of slower peers without pieces, only a few can be measured at a time.

**Cost:** An honest member that announces over 4 kB/s and sends no reply may be closed on a crowded link.

**Tests:** `flooding_members_lose_their_allowance_on_a_slow_link`. Each open part has an expected failure beside it in `late_bodies.rs`.
