# 3903: each download outlasts its snapshot

**Open in part. Found by** the model tester of operators' situations. The fix, with [3902, 3904 and 3905](3902-snapshot-download-starts-over.md), makes the node report the stall.

**What remains.** Holders keep two snapshots. If a download takes longer than two intervals, the node neither imports nor replays, although its peer has every body.

**Expected failure.** `bootstrap_ends_although_each_download_outlasts_its_snapshot`: a download of 100 s is lost nine times in 10 minutes at an interval of 30 s, and ends at one of 100 s.

**Lead.** In a first version of that test, the holder deleted each snapshot while it was still among the two signed ones. The node counted no loss, and reported `syncing` for all 10 minutes. That was not tried on real processes.
