# 2262: a node imported an older snapshot whose later blocks were pruned everywhere

**Found by** a model tester on real processes.

**Symptom.** All peers were honest and pruned. The only holder of the newest snapshot restarted for 6 s. The node discarded its download, imported the older snapshot, and stalled with `body_unavailable` for good.

**Cause.** The choice ignored the blocks after a snapshot, and an import is final.

**Fix.** An older snapshot is a candidate only while a peer claims its next block. A liar can make that claim, which is part of the known issue about older snapshots.

**Test.** `older_snapshot_is_tried_only_if_a_peer_has_its_next_block`.
