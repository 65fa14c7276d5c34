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

The 81 failures of the seeds 41000000 to 41000999 at `606a038` were then classified. The first two rows go by the behaviors drawn, and the others by traces, except for one seed with only slow honest peers.

| Cause | Seeds |
| --- | --- |
| Liars that break off or corrupt replies | 52 |
| The same beside flooders or fake members | 15 |
| The adequate peer is not found, or not kept, among 23 to 89 others whose bodies are slower | 8 |
| Floods of long messages, which count only once complete, and whose senders are dialed again (41000419, 41000668) | 2 |
| Floods of announcements (41000260, 41000967). The simulator delivers short frames at once and charges the link later, which overstates these | 2 |
| A copy that drips too slowly to be measured stays the primary (41000671) | 1 |
| No liar: a peer that became fully trusted displaced 15 pieces that were 70% complete, and was too slow alone (41000453) | 1 |

The last is fixed: pieces that end within half of the primary copy's time are not closed. Real processes did not show it, with gaps of 20 s before and 22 s after.
Test: `nearly_complete_pieces_are_not_closed_for_a_more_trusted_peer`. These attempts were built and removed. The baselines differ, because other fixes came in between:

| Attempt | Failures of 1,000 | Why it was removed |
| --- | --- | --- |
| Dial no flooder while any copy of the next block arrives | 82 to 76 | One dripping liar then keeps out an honest peer that once sent a large message unasked |
| The same from the second flood | 82 to 81 | No gain |
| The same while a timely copy arrives on a link that is known to be slow | 82 to 83 | No gain |
| Take a copy below a fifth of an equal share for limited by its peer | 88 to 88 | No gain |

A later classification of 84 failures of the same seeds went by each liar's rate, and by traces of seven:

| Cause | Seeds |
| --- | --- |
| Liars that are fast enough to be the adequate peer, and break off or corrupt replies. The bound below gives each seed a failure probability of 0.33 to 0.98 | 52 |
| The adequate peer is not found among peers that are too slow, whether they lie or not | 19 |
| Floods | 12 |
| One liar that first delivers (41000303) | 1 |

In the second kind, the fan-out began at 1.5 s with 27 requests, and soon had all peers. Each got an equal part of the link, which shows nothing, so useful trials began only after 3 s.
Now it begins at 0.6 s, with five, if the arriving copies would need over 20 s. The variants were compared on 600 generated workloads with one peer of 10 to 18 s a body and 4 to 64 of 24 to 150 s:

| Variant | Failures of 600 |
| --- | --- |
| Before | 90 |
| No other run is requested during the search | 77 |
| A peer's rate as the only sender counts as its limit | 96 |
| The earlier fan-out (kept) | 59 |
| The same with the first variant; also with trials of 0.25 s | 56; 56 |

On 600 fresh ones, failures fell from 80 to 54. On the `slow` seeds they went only from 82 to 81: eleven pass, and ten others fail, most with liars that break off.
Test: `trials_of_slow_peers_start_before_the_fan_out_is_large`.

**Still open:**

- 135 of the 155 have liars that break off or send wrong bodies. With N of them, a link time T for a reply and an honest time H for a body, no order finds the honest peer in time
  with a probability above (k + 1) / (N + 1), where k = floor((30 s - H) / T). See `late-head.md`. Not all of these seeds are forced.
- Dozens of flooders take seconds to be noticed, which a peer that needs 15 to 18 s cannot spare. In one traced seed, the dials that protect a hold brought them back at once.
  Those were left, because a postponed dial could end an honest hold.
- Among dozens of slower peers without pieces, only a few can be measured at a time.

**Cost:** An honest member that announces over 4 kB/s and sends no reply may be closed on a crowded link.

**Tests:** `flooding_members_lose_their_allowance_on_a_slow_link`. Each open part has an expected failure beside it in `late_bodies.rs`.
