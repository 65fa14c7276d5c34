# 609: the API resets a client that reads slowly (open)

**Found by:** the second model tester of the clients.

**Symptom:** A client that read a body at 4 kB/s lost its connection.

**Cause:** `TCP_USER_TIMEOUT` also ends a connection whose receive window stays closed, and the client's kernel reopens it
only after tens of kilobytes have been read.

**Fix:** None.

**Attempts and limits:** No change was built. The server cannot see those reads, so within 15 s it cannot tell this client
from one that never reads and pins the API's share of the budget. A fix would have to free the body and load it again, as the
peer server does.

**Test:** `client_that_reads_slowly_gets_its_whole_reply`, an expected failure.
