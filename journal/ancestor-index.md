# A start that reads no more for a longer chain

## Problem

A node with 500,000 blocks restarted on a cold volume of 30 IOPS and 2 MB/s. Release 0.4.0 answered after 18.1 s, committed after 22.9 s and was ready after 111 s;
0.3.0 had needed 10 s. Three things grew with the chain:

- The first link check read every header, to detect records of a replaced branch (bug 107). It also kept every 256th hash in memory.
- Readiness waited for an inventory of 36 bytes for each block (bug 109).
- A start read one header for each checkpoint.

## Links

| Option | Verdict |
| --- | --- |
| Put the number of truncations into each record's CRC | Not built. The commit record would need a list that grows with each reorg |
| A file of every 256th hash, with a Merkle root in the commit record | Not built. It must be synced, cut and migrated in step with the headers, and its loss needs a way back |
| Pages that say only "these hashes are on one chain" | Chosen |

A block's hash already commits to its ancestors, so a page needs no root: whoever knows one of its hashes can trust the lower ones. Such a page is never false, only unmatched.
That makes the file a cache, with no order of writes, no truncation and no migration. It takes 0.5 bytes for each block, half of them in holes.

## Checkpoints

Comparing only the highest checkpoint would accept an anchor that contradicts itself, which is how an operator's mistake looks. The commit record has a hash chain over those
that were compared. If the anchor's checkpoints up to that height give the same digest, only the last and the new ones are read.

## The inventory

No constant number of reads finds one lost page in an index of any length. So at first the node waited for the inventory for 2.5 s, or to its end if there is any damage, and
then went on with it at a quarter of the disk's time. A find makes it unready as before. The steps are in bit-reversed order, so that a short time is an even sample.
A lost disk or a truncated file is found in the first steps. My first version could be ready with one lost segment, which a review showed to be bug 109 again. The deadline
then also needed a listing with every segment number (`e87ffea9`), but a large store could still be ready with a short segment or a lost index page.

That is a wrong answer which 0.4.0 did not give, so the deadline is removed, and readiness again grows with the chain. The API and commits do not wait for it.
The table's rows have the deadline. Without it, one run answered after 0.5 s, committed after 5.8 s, and was ready after 89.7 s and 178 MB.
Not tried: readiness for new blocks apart from readiness for history.

A later prototype saved the result of the inventory across restarts. A cold restart was then ready after 1.3 s in two of three runs, against 90 s. It found some damage only after readiness,
which is the same wrong answer, so it was not merged, and its code is lost. **This is what stops the goal of readiness in 5 s at any length:** a ready node promises that it has every block, and
only a read of 36 bytes for each block shows that. On that volume, those 18 MB alone take 9 s.

## Readiness without a read of the headers

Of those 178 MB, 159 were headers. Reading them found two things: corrupt records, and keys and index entries of a replaced branch, which agree with each other and so pass the
comparison. The second is a lost body (bugs 109 and 344), and must be found before readiness. The first is like a corrupt body: every read checks it, and a peer supplies it again.

| Option | Verdict |
| --- | --- |
| Read the headers after readiness, and change nothing else | Not built: a node could be ready without the bodies of its chain |
| A digest of all keys in the commit record | Not built: work in every commit and rewind, and a mismatch names no height |
| A checksum of the 256 keys of each link in `ancestors` | Chosen. It covers the link's hash, so it is never false, and the file stays a cache. It fits in the unused half of each page |
| The same over the index's tags, with no read of `hashes` | Not built. It saves 1 s of 11.6, but a wrong key would make a ready node deny a hash |

The check is now stronger in one case: stale `hashes` and `index` under intact headers used to pass. **The cost:** a corrupt header below the newest 2,048 is found after readiness, by the same pass
at a quarter of the disk's time. Any find, a reopened store and `--exit-at-tip` still wait for all headers. A store of release 0.5.0 has no checksums, so its first start is as slow as before.

No reader depends on that pass. The tests in `old_headers.rs` damage old headers in five ways, and try the API, streams, both exports, five requests of peers and an engine. None got wrong data.
A peer's request is compared only with `hashes` and `index`, so it relies on the check of the keys, for which readiness waits.

The restart is ready after 11.6, 11.6, 11.9 and 12.4 s and 20.5 MB, against 89.5 s and 178 MB. The goal of 10 s is **missed**: the 18 MB of `index` and `hashes` take 9 s, and the other reads 1.3 s.
The first commit came after 7.1 to 8.8 s instead of 6.0.

## Results

Seconds after the start on that volume, one run each:

| Code | API answers | Commits | Ready | MB read |
| --- | --- | --- | --- | --- |
| 0.4.0 | 18.1 | 22.9 | 111.0 | 178 |
| With the index of hashes | 18.1 | 64.2 | 110.5 | 178 |
| With the three changes above | 0.5 | 60.4 | 60.4 | 125 |
| And the hash indexer waits for readiness | 0.5 | 5.6 | 5.6 | 7 |

I had not counted the hash indexer. It was behind after the fast sync, and each of the coordinator's few reads waited behind 2.5 MB of its read-ahead.
It now starts once the node is synced or after 15 s, and idles nine times as long as a step that has waited for the disk.
