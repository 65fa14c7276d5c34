# Header logs through the page cache

The coordinator's thread appends batches and reads single records, and must not wait for the disk. A direct read costs
75 µs on an idle disk against 2 µs from the page cache, so headers are buffered. `posix_fadvise(DONTNEED)` on each new
4 MiB starts writeback without waiting for it, which bounds dirty pages without a thread or a sync.

`store_bench headers` spools 2,000,000 headers (630 MB) and copies them to the main log, as a node does before its first
commit when it has only `min_chain_work`. Three runs each:

| Version | Main append, MB/s | Spool read, MB/s |
| --- | --- | --- |
| Spool pages stay cached | 372, 368, 369 | 3,854, 3,650, 3,845 |
| Spool pages are evicted behind a bulk read | 1,593, 1,706, 1,621 | 2,668, 2,668, 3,064 |

The first version spent 1.7 s of the copy in appends. I suspected the concurrent syncs, but spool appends, which are never
synced, showed the same two speeds (0.35 or 2.3 ms a batch) from run to run. That points to the first touch of a fresh
page on this VM. Evicting what the copy has read gives the main log recently used pages, and the copy takes 0.6 s
instead of 1.9 s. Spool appends still vary from 0.3 to 1.6 GB/s, but they overlap with the download.

Lookup by hash uses a column of 4 bytes per height. A hash table on disk would make it constant-time, but costs a
random write per header and its own recovery. A full scan of 2,000,000 heights takes 2.5 ms for a whole batch, and a
hint finds the usual sequential request in 10 µs. The key folds the whole hash, since proof of work zeroes one end.

At 20,000,000 headers, a third of the coordinator's time is the kernel's first touch of page-cache pages, so I evicted
the pages more than 768 MiB below the end of each log, for appends to reuse. From six unshaped peers on a busy machine,
a sync took 38.0 and 39.2 s with that, and about 31.5 and 31.4 s without: the copy then reads the spool from the disk.
It was not kept. 2,000,000 headers took 2.8 to 4.7 s with either.
