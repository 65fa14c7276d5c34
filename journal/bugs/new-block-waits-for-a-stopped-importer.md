# A new block took seconds while wiped members downloaded

**Found by** the simulator's `tip_45_new_nodes.toml`, and listed as a known issue without a cause.

**Symptom.** After six of 45 members were wiped, a block took 1.5 s or 2.8 s.

**Cause.** The download was not the cause.

- 1.5 s: a wiped member had been an importer. It stayed one for 7 s, and so did its wiped successor.
- 2.8 s: two of the three signers were among the wiped. Followers had staged the body after about 1.3 s, but offer only the tip of a synced quorum. That is intended, and stays.

**Fix.** A member whose connection to an importer closes withdraws that importer's statement for it.

**Test.** `new_blocks_do_not_wait_for_killed_importers`, whose scenario takes 1.1 s without the fix and 0.3 s with it.

**Cost.** If the importer is still running, its pieces can enter the site twice until its next list, at most 2 s later.
