# 516: The headers of a lighter fork pause a sidecar's commits

**Found by** the model tester of the last fixes. The second fix of [209](209-work-of-invalid-blocks.md) caused it. **Open.**

**Symptom.** With 220 headers of a lighter fork, a sidecar that was catching up had a commit gap of 43 s, against 1.6 s in release 0.3.0.
It held 44 MB of uncommitted bodies at a `staging_quota` of 8 MB. Both grow with the fork's work.

**Cause.** Until the full node has connected as much work as the fork has, the rest of the best chain may be invalid, and the fork would
then win. The sidecar cannot tell this case from 209, so safety wins.

**To try.** Fetch the rival's first body, and discount a rival that withholds it. That would also discount an honest peer that is down.

**Expected failure.** `headers_of_a_lighter_fork_do_not_pause_commits`.
