# The index of hashes

## Problem

The only lookup by hash scanned four bytes for each block: 400 MB for an unknown hash in a chain of 100 million blocks.

## Options

| Option | Verdict |
| --- | --- |
| A map in memory | Not built: about 1 GB for that chain, and rebuilt at each start |
| One hash table on disk, or a key-value store | Not built: a random page write for each block, or another log with its own syncs and memory |
| Immutable tables, merged eight at a time, outside of commits | Chosen: sequential writes, no sync, and a logarithmic number of page reads |

Keys come from the headers, not from `hashes`, which has no checksums: a flipped bit there would become a lasting, wrong 404. That costs about 0.33 µs of CPU time for each block.

## Lookups

A Python client on three cores of a loaded machine, mean of 1,000 requests. No longer chain was measured.

| Blocks | Known hash | Unknown hash |
| --- | --- | --- |
| 100,000 | 0.41 ms | 0.63 ms |
| 5,000,000 | 0.44, 0.51, 0.44 ms | 0.83, 1.20, 0.81 ms |
| 20,000,000 | 0.53 ms | 0.89 ms |

## Cost to a sync

The first guess was that a thread of its own costs a sync nothing. It did, even with idle cores; the store's locks are the suspected cause.
Indexing now waits while over 100,000 blocks a second are committed. Seconds for blocks of one byte, in alternating runs:

| | Without the index | With it |
| --- | --- | --- |
| Not deferred: 2 million blocks, 32 idle cores | 2.45, 2.36, 2.46 | 2.35, 2.67, 2.97 |
| Not deferred: 5 million, three loaded cores | 13.1, 11.1, 11.7 | 12.4, 13.5, 14.3 |
| Deferred: the same, with a development build | 11.4, 13.8, 13.7 | 11.9, 13.8, 13.6 |

In the last row, the indexer used at most 0.03 s of CPU time during the sync. An unknown hash then got 503 for 3.8 to 5.0 s.
