# 7005: segments filled the members' slow links (partly fixed)

**Found by** the model tester of the core, before any release.

**Symptom.** Ten members beside an unlimited source had commit gaps of up to 48 s on links of 1 Mbit/s, and 40 to over 70 s at 500 kbit/s. Release 0.5.0 had up to 20 and 26 s.

**Cause.** Members asked each other for whole segments, also while stuck, and none could be cancelled. On the full links candidates for importers expired and returned,
and each change sent another list on every connection. That is inferred: a limit on those lists, together with the rule on fast peers, took the gaps at 500 kbit/s from 45 s to 29 s.

**Fix.** [A stuck relay](../header-relay.md#when-the-relay-yields) asks only fast peers, sends one frame a second, and stays stuck without a fast peer. At 1 Mbit/s the gaps are 19 to 22 s.

**Open.** At 500 kbit/s the first gap is 26 to 33 s: the wait until the relay is stuck adds to the 20 s that these links need without it. Before that wait a member cannot tell its own slow link
from a slow source, for which the relay is the only remedy.

**Tests.** `members_on_slow_links_leave_them_to_a_fast_source`. `members_on_links_of_500_kbit_keep_the_progress_promise` is expected to fail.
