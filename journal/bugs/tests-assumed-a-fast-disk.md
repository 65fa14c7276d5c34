# Two tests assumed a fast disk

**Found by** a run of the daemon's tests under load, with random delays of each sync and each start of a process.

| Test | Cause | Fix |
| --- | --- | --- |
| `every_ok_restores_and_no_later_export_voids_it` | It took any standard error for a failure, but an export reports its progress there after 5 s | It allows those lines only |
| `revocation_closes_the_connection_of_an_engine_that_does_not_read` | Its engine accepts only after the download. If that takes 10 s, the node has closed its first connection | That first accept skips closed connections |

**Cost.** None.
