# 7007: the relay did not link the segments whose headers a reload had dropped

**Found by** the model tester of the core, before any release.

**Symptom.** After a reload had changed a syncing follower's anchor, its commits stopped for 8 s at one checkpoint after another.

**Cause.** The relay kept those segments marked as linked, so it neither linked nor requested them.

**Fix.** Whatever voids a proof also clears those marks.

**Test.** `segments_are_linked_again_after_a_reload_has_dropped_their_headers`.
