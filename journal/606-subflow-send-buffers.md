# 606: the kernel's buffers for subflows could equal the budget

**Found by:** a model that read the project's own records.

**Symptom:** A server allowed one subflow for each 4 MB of its budget, and each could have a send buffer of 4 MB outside it. In the test, 32 unread subflows
on loopback held 11.5 MB.

**Cause:** A payload's reservation ended when it was written to the kernel. Only the receiving side was covered, by its requests.

**Fix:** A sender measures its send buffers with `SIOCOUTQ`, and reserves them, with the next writes, in a quarter of the budget. Without room it waits.
Each connection may queue 512 KiB unreserved, as its own idle socket could, so none is starved.

**Cost:** All subflows of a server carry at most a quarter of its budget in each round trip, plus 512 KiB for each connection. The effect on the rate was not measured.

**Still outside the budget:** the buffers of ordinary sockets, and what the kernel has yet to deliver on a subflow that was closed.

**Test:** `send_buffers_of_unread_subflows_stay_within_the_budget`.
