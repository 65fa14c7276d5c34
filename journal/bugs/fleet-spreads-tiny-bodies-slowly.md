# A fleet spread tiny bodies at half the rate of its links

**Found by** a run of 150 machines on a million bodies of 250 B. Most nodes waited one or two blocks into a run, and had sent thousands of duplicate requests.

**Cause.** A run is split for a peer that might need longer for it than for the largest body. Here that body was 250 B, so a request to an unmeasured peer halved a run of 1,024 blocks down to one.

- Each part was a stripe with another importer, so a node that split its own stripe no longer imported it.
- A probe had as many requests as fitted its credit, and each split off another block. Members were split for too.
- Relayed headers counted as a download of the node's own, so nearly every member started in fallback and probed.

**Fix.** Parts stay in the stripe of their run. A run is cut once, and for a member only if it is a late head run or a repair. A probe is one request. Only bodies start a node in fallback.

| Simulator, 34 outside peers of 7 Mbit/s and 16 liars | Median finish, s: before | After | Copies from outside: before | After |
| --- | --- | --- | --- | --- |
| 120 members at 100 Mbit/s, 24,576 bodies of 8 kB (bound 16.2 s) | 27.0, 29.1 | 21.5, 23.2 | 2.69, 3.80 | 1.80, 1.86 |
| 54 members at 20 Mbit/s, 61,440 bodies of 250 B (bound 12.3 s) | 19.1, 18.1 | 17.6, 17.9 | 4.28, 3.55 | 2.41, 1.81 |
| 60 members at 100 Mbit/s, 300 bodies of about 1 MB | 20.9, 21.9, 20.3 | 21.1, 21.8, 20.3 | 1.41, 1.25, 1.30 | 1.27, 1.21, 1.20 |

Each figure is one seed. The start in fallback was most of the first row: without it alone, 27.0 s became 22.2 s. In the second row, the single request cut 24,000 requests to outside peers to 400.
The fix has not run on separate machines.

**What failed.** With no split at all, each probe was 256 kB. The probes of 120 members in fallback overloaded the sources, and the fleet had 40% of the chain after 77 s.
Judging no fallback while headers limit the window changed nothing.

**Tests.** `tiny_bodies_are_not_imported_by_every_member`, whose scenario took 5.2 to 5.7 copies before and 2.5 to 4.1 after on four seeds, and `parts_of_a_split_run_keep_its_last_height`.
