# 3708: unread anchors took 13 MB each (also 3513)

**Open in part.**

**Found by** the model testers of limits and of clients, on real processes.

**Symptom.** 12 slow clients raised RSS from 73 to 216 MiB. It now rises from 72 to 82.

**Cause.** The lock of an export ended before its reply was sent.

**Fix.** A reply keeps its part of a quota of 110,000 checkpoints until it ends, and is encoded as the client reads it. With the quota alone, long anchors beside the load of bug 3705 gave 184 MiB against 128. Encoding in parts gave 123 and 129, and with stream batches of 2,048 blocks instead of 4,096, 117, 120, 124 (in a cgroup of 128) and **129**. The checkpoints of the longest anchor, about 11 MB by calculation, were still outside the budget. A reply now also reserves 128 bytes for each, or [less of a budget below 113 MB](8108-unread-anchors-stop-the-commits.md).

**Test.** `anchor_waits_while_a_long_one_is_unread`.

**Cost.** A request gets 503 if it does not fit the quota within 5 s, or the budget within 1 s. The reply has no `content-length`.

**Expected failure.** `unread_anchor_takes_no_memory_outside_a_small_budget`, on a real process. An unread anchor of 100,000 checkpoints raises RSS by 10.4 MB. A budget of 16 MiB reserves 1.9 MB for it, and one of 128 MiB 12.8 MB. The test shows that cause, and not the whole load that passes the bound.
