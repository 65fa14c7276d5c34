# 415: a repair never dialed the archive, and a backfill never split a run

**Found by:** the model tester who checked fleets' histories, and the model tester of the wire protocols.

**Symptom:** With pruned peers in all 50 slots, a node with one corrupt body was unready for 90 s, reported no stall, and never dialed its listed archive.
A backfill from peers with the heights 1 to 510 and 501 to 1,000 stayed 406 blocks short.

**Cause:** The demand for peers counted commits and the backfill, but no repair. And only the head run is split, while a background run became the head
only if one peer held all of it.

**Fix:** The wait for a repair counts like that for a commit, and is the stall `backfill_unavailable` after 25 s. A background run becomes the head if a peer
holds its first block.

**Cost:** While no peer has the body, the node keeps dialing its listed addresses, as it does for a backfill.

**Tests:** `repair_dials_the_listed_archive`, `repair_that_no_peer_supplies_is_a_stall`, `backfill_run_is_split_between_two_peers`.
