# 606: the kernel's buffers for subflows could equal the budget

**Found by:** a model that read the project's own records.

**Symptom:** A server allowed one subflow for each 4 MB of its budget, and each could have a send buffer of 4 MB outside it. In the test, 32 unread subflows
on loopback held 11.5 MB.

**Cause:** A payload's reservation ended when it was written to the kernel. Only the receiving side was covered, by its requests.

**Fix:** A sender measures its send buffers with `SIOCOUTQ`, and reserves them, with the next writes, in a quarter of the budget. Without room it waits.
Each connection may queue 512 KiB unreserved, as its own idle socket could, so none is starved.

**Cost:** All subflows of a server carry at most a quarter of its budget in each round trip, plus 512 KiB for each connection. The effect on the rate was not measured.

**Test:** `send_buffers_of_unread_subflows_stay_within_the_budget`.

## Ordinary sockets

**Symptom:** Cgroup v2 charges socket memory to the limit of budget + 64 MiB. With a budget of 50 MB, 1,000 listed peers that requested headers and never read held 61 MB
in the node's sockets, beside an RSS of 64 MB, against 117 MB. The model that fixed this took those figures from `ss` and `/proc`; it had no cgroup v2 to provoke a kill.

**Cause:** Each socket could hold 128 KiB of unsent bytes and one more segment, or 2 MiB after a fast second, and kept them after its close.

**Fix:** That limit is reserved in 1/16 of the budget while the socket has a queue. Without room, the limit and each write are 8 KiB. Closing a blocked socket discards its queue.
The same peers now hold 6 MB.

**Cost:** Clients that do not read can fill the share, and the others then take one system call for each 8 KiB. The effect on the rate was not measured.

**Still outside the budget:** receive buffers, bytes that were sent and are not acknowledged, and the queue of a closed subflow. No case was built in which they exceed the limit.

**Test:** `kernel_queues_of_clients_that_never_read_stay_within_a_share_of_the_budget`.
