# 7108: a connection took more memory than its slot reserved

**Found by** the model tester of the clients, on real processes.

**Symptom.** A sidecar with `max_inbound_peers = 4000`, at its least budget of 151 MiB, reached 221 to 225 MiB of RSS under 4,000 Bitcoin clients, against a bound of 215.

**Cause.** A slot reserved 32 KiB. Under heaptrack, a connection had about 48: 20 for its input buffer, 10 for the first blocks of two channels, 2 for its task, 5 in the coordinator's tables, and the rest for queued requests and output.
The 64 MiB above the budget hid the difference for the default of 100 slots.

**Fix.** Each inbound slot beyond the first 256 reserves 64 KiB. A higher figure for all connections would have refused ordinary configs, such as 1,000 listed addresses in 64 MiB.
Boxing the messages of the channels would save 9 KiB, which is not enough, and was not tried.

**Test.** `inbound_connections_take_no_more_memory_than_is_reserved`: 2,000 connections take 89 MB, of 67 MB reserved before and 124 MB now.

**Cost.** The least budget for 4,000 slots rises by 117 MiB, to 268. With that budget the load reached 261 MiB against 332, also if every client requested 50,000 blocks (one run each).
In all of these runs, a limit of 20,000 open files left the node about 3,100 slots.
