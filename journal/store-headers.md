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

## A queue between the coordinator and the file

With checkpoints, the coordinator took about 1 µs for each block on loaded cores, and most of that was checksums and page allocation: each header was written to a spool,
read back, written to the main log and read for its links. The roofline is one writer, since ext4 and tmpfs lock a file for each buffered write. From the profile I
estimate 0.25 µs for each header there, or 4 million a second; hashing takes 0.4 µs, but already runs on all verifier threads.

| Option | Verdict |
| --- | --- |
| Several writers | Not built: they would share the file's lock |
| Check the context on the verifiers | Not built: it needs the previous batches, and was 1% of the coordinator's time |
| A queue that reads include, written by one thread | Chosen. A spool's records wait 0.1 s, and are dropped once they are copied |

8,000,000 blocks of 1 B with checkpoints, on 32 idle cores, alternately. The new build also has the index of ancestors and the read-ahead of the window, so the queue's own gain was not timed.

| Code | Seconds to the last header | To the tip |
| --- | --- | --- |
| 0.4.0 | not recorded (over 20 to the tip), 6.1, 5.3 | over 20, 13.5, 12.0 |
| With the queue | 3.5, 3.1, 2.8 | 7.7, 7.1, 6.3 |

A pass linked twice as many headers as it copied, so the spool outgrew the queue and was still written and read back: 35% of the coordinator's time in one profile.
Below the last checkpoint a pass now copies more than it links. That change was not timed.

The coordinator still does work for each header: the context check, one copy, the link check before a release (a fifth of its time), and above the last checkpoint the work rule.

## The long run

The testbed did not finish generating 100 million blocks in 420 s on 32 idle cores, since it mines in series, so that run was not made. The longest was 36 million blocks,
the most for 35 GB of memory. Its last 48 blocks waited 19.7 s, probably in the hold for a low work rate, because the chain's tip was minutes old after its generation.
