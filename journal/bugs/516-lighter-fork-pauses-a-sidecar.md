# 516: The headers of a lighter fork pause a sidecar's commits

**Found by** the model tester of the last fixes. The second fix of [209](209-work-of-invalid-blocks.md) caused it. **Open.**

**Symptom.** With 220 headers of a lighter fork, a sidecar that was catching up had a commit gap of 43 s, against 1.6 s in release 0.3.0.
It held 44 MB of uncommitted bodies at a `staging_quota` of 8 MB. Both grow with the fork's work.

**Cause.** Until the full node has connected as much work as the fork has, the rest of the best chain may be invalid, and the fork would
then win. The sidecar cannot tell this case from 209, so safety wins.

**No fix exists for the pause.** `withheld_bodies_decide_which_branch_is_committed` runs two cases that look the same during it, and need different commits.
Discounting a rival that withholds its first body is bug 239: an honest peer that is down sends none either.

**Attempt at the quota.** I counted the connected bodies above the fork against `staging_quota`. That alone bounds nothing, because the
next body fits whatever the quota. Without that rule too, the download stopped at block 127 of the 160 required, before the valid chain had the
fork's work. No commit then frees the quota, so the pause never ends: `sidecar_passes_a_lighter_fork_that_exceeds_the_staging_quota` fails. That is worse, so it was undone.

**Not built.** Discarding those bodies once the full node has flushed them. An archive keeps them anyway, so only a pruned sidecar would gain. The store prunes only
below one height, and the committer treats every block below that height as final, which these are not.

**Expected failures.** `headers_of_a_lighter_fork_do_not_pause_commits` and `lighter_fork_keeps_the_uncommitted_bodies_within_the_staging_quota`.
