# 412: slow clients locked everyone out of an almost idle archive

**Found by:** the model tester of the wire protocols.

**Symptom:** With 95 clients at 200 kB/s, an archive sent 2 MB/s, and answered a fast member with Busy for 43 s.

**Cause:** The backlog limit is 0.4 s of the measured rate, and that rate is what the limit let through. If each reply takes seconds, the limit stays at about
six transfers. Everyone else waited for a turn of 0.5 s in one queue, so the wait grew with the number of clients, and members had no precedence in it.

**Fix:** A member is judged by the backlog of members alone. Any connection that has kept asking for 4 s is admitted with one request, and again at
once while its replies are quick. A fast client so raises the measured rate, and with it the limit.

Telling a full uplink from slow receivers by experiment was not built: a bound on the wait holds whichever it is.

**Cost:** On an uplink that really is full, more transfers share it than before.

**Tests:** `slow_clients_exclude_neither_each_other_nor_a_fast_one`, `backlog_of_other_peers_refuses_no_member`.
