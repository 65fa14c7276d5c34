# 310: an interrupted rewind left stale index entries

**Found by** the model testers of the store and of the operator's tools. After a killed and repeated `rewind`, a pruned node reported
deleted bodies as downloaded, and fetched one per round trip: height 419 after 40 s.

**Cause.** Pruned bodies keep their index entries. The rewind's record made them entries of staged bodies, and a later, unsynced
truncation removed them. The repeated command no longer saw a pruned store, and skipped that.

**Fix.** The entries of pruned bodies above the target are erased and synced before the record is written. They mean nothing under
the old record, so an interruption at any point is harmless, whether or not the command is repeated.

Truncating whenever `first_body_height` is just above the target was rejected: an archive that is rewound to 0 would lose every body.

**Cost.** `rewind` overwrites 32 bytes per pruned block above its target.

**Test.** `interrupted_rewind_leaves_no_index_entry_of_a_pruned_body` in the store's `damage.rs`. Both original scripts reach
height 2,900 with no corruption reported.
