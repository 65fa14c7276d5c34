# 417: a reload or a restart repeats the wait for a low work rate

**Found by** the model tester of header sync. On a chain at 65% of its earlier rate, with no liar, one reload gave a gap of 44 s, and one every
20 s stopped all commits.

**Cause.** Each set a new deadline, and only addresses were charged for the earlier ones.

**Fix.** The wait has a charge of its own, `work_rate` in `hold.json`, and ends when its first deadline would have. The first dials and
any challenger still hold blocks after that. Since bug 222, most reloads set no new deadline at all.

**Cost.** None measured.

**Test.** `restart_or_new_anchor_does_not_repeat_the_wait_for_a_low_work_rate`.
