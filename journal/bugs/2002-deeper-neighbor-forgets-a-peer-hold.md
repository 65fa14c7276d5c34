# 2002: a neighbor with a larger depth forgot a peer's hold

**Found by** the model developer of the fix for [278](278-holder-outage-ends-a-peer-hold.md), by reading.

**Symptom.** A holder was killed, and its client's neighbor restarted. The client committed the held fork 0.1 s later.

**Cause.** A peer's hold was saved only while it delayed a block ([286](286-restart-ends-a-peer-hold.md)). The fork was too shallow for the neighbor, which came back with its headers and without the notice.

**Fix.** The hold is always saved.

**Cost.** Up to four writes of `hold.json` a second while a peer's hold changes.

**Test.** `peer_hold_that_delays_no_block_outlasts_a_restart`. On real processes, the client held, and committed the honest chain when the holder returned.
