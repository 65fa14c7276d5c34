# 9216: a stream of new snapshot signatures keeps a restore from its mirror's snapshot

**Open.** Found by the model tester of the operator's tools, on real processes.

**Symptom.** A member that dialed in relayed a new signed snapshot every 2 s, and the restore of a pruned follower imported nothing for 60 s. With one every 10 s, it ended.

**Cause.** A target without a received byte gives way to each newer snapshot, which restarts the 5 s after which an unoffered one is left. An inbound peer supplies no chunks, so the mirror's snapshot never gets its trial.

**Why it is open.** The stall is safe, and needs a `snapshot_interval` of a few seconds. No fix was tried: that switch is what keeps a liar from choosing an old snapshot by answering first.

**Test.** `offered_snapshot_is_tried_although_newer_ones_keep_being_signed`, which is expected to fail.
