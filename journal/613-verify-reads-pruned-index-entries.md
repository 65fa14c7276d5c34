# 613: `verify` failed on the index entries of pruned bodies

**Found by** the model tester of the request histories.

**Symptom.** With a bad sector among those entries, it checked no body of the same 1,024 heights, and blamed an intact one.

**Cause.** It located the bodies of a whole chunk of headers in one read.

**Fix.** The read starts at the first body that the store holds.

**Tests.** None in the project, since `verify` opens only a real filesystem. It was checked on a block device with a bad sector.
