# 130: a power loss after a restore lost committed bodies

**Found by** the model tester of the request history, on real processes. Release 0.3.0 has it too.

**Symptom.** A store was copied to a new disk with `cp -a`, and the node reported height 440. After a power loss 2 s later, 390 committed bodies were gone, on ext4 and XFS.

**Cause.** Recovery synced only the files that a killed node can leave dirty. A copy leaves the segments, the small files and the directory's own entry in the page cache.

**Fix.** Opening a store for writing syncs every file in it, and the directories above it. With over 256 segments, it calls `syncfs`.

**Not built.** `syncfs` for every store. It also waits for the writes of other programs, which took 4.1 s with 3.5 GB of dirty pages.

**Cost.** Up to 256 syncs at each start, or that wait for a store of over 16 GiB. `FileSystem` has a new method.

**Test.** `copied_store_is_durable_once_it_is_open`.
