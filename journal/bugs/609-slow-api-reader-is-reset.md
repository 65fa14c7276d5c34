# 609: the API resets a client that reads slowly

**Found by:** the second model tester of the clients.

**Symptom:** A client that read a body at 4 kB/s lost its connection.

**Cause:** `TCP_USER_TIMEOUT` also ends a connection whose receive window stays closed, and the client's kernel reopens it
only after tens of kilobytes have been read.

**Fix:** The server cannot tell this client from one that never reads, so it no longer lets either pin memory. A body is sent in
copies of 32 KiB. After 15 s without progress it is freed, and loaded again when the socket drains. The timeout is now 10 minutes.

**Cost:** A client that never reads keeps its connection for 10 minutes. One run of 50 reads of 8 MB by a Python client gave
575 MB/s, against 528 MB/s before.

**Tests:** `client_that_reads_slowly_gets_its_whole_reply` and `client_that_pauses_frees_its_body_and_still_gets_all_of_it`.
