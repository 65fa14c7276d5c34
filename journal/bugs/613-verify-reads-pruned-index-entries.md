# 613: `verify` failed on the index entries of pruned bodies

**Found by** the model tester of the request histories.

**Symptom.** With a bad sector among those entries, it checked no body of the same 1,024 heights, and blamed an intact one.

**Cause.** It located the bodies of a whole chunk of headers in one read.

**Fix.** The read starts at the first body that the store holds.

**Tests.** `unreadable_index_entries_of_pruned_bodies_hide_no_body`, on the in-memory filesystem, checks 0 of 100 bodies without the fix. It was also checked on a block device with a bad sector.
