# 5702, 5704: a restore hung, or blamed the bodies, if its snapshot did not arrive

- **Found by** the model tester of the fixes to restores and the API.
- **Symptom.** If the only mirror failed during the bootstrap, `run --exit-at-tip` never exited (5702). If only the snapshot's files failed, it exited after 120 s with "it lacks the bodies from height 1", and a running node did not recover with the mirror (5704).
- **Cause.** `find_mirror_failure` waited for every active bootstrap. Without a connection the bootstrap never ends, and with one it fell back to a replay that a pruned mirror cannot feed.
- **Fix.** The bytes of a snapshot count as progress of the restore, and only the executor or the disk suspends the verdict. A node with only mirrors keeps its snapshot while none offers the body at height 1. After the same 120 s it stalls with `mirror_failed` and names the snapshot, and the download goes on.
- **Tests.** `restore_names_the_mirror_that_fails_during_the_bootstrap` and `node_that_cannot_replay_reports_an_unavailable_snapshot_and_resumes_its_download`. The second covers the bootstrap's decision; the message, which takes 120 s, was checked on real processes.
- **Limit.** The read error of a snapshot's file belongs to the nested node of the transfer, so the stall refers to the log for it.
