# The mirror format, and export

A `tar` of a running node was damaged in 3 of 4 tries, so there was no backup. The result is in
[the format](../docs/reference/mirror-format.md) and [the figures](../docs/performance.md#export-and-import).
The options below were decided by argument; only the import was measured both ways.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Finding a height without a listing | Fixed height ranges: bodies range from 0 to 128 MB. One list: about 30 MB for 100 TB | A manifest of the recent packs, and immutable catalogs of 512 |
| A pack's layout | The stream's records: a range of headers would read the bodies too | Bodies, headers and offsets, each contiguous |
| Frequent exports | A file for each: millions. Rewriting the last pack: up to 512 MiB for one block | Merging while a small pack is below twice the new one, which leaves at most 18 |
| Bodies for a merge | Only from the node: a pruned one lacks them. Only from the mirror: one damaged pack would stop all exports | An archive reads its store; a pruned node reads and verifies the mirror |
| Two exports | A lease in the bucket, which needs a timeout | A conditional write of the manifest. New packs end above the tip, so removal needs no coordination |
| A running node | Its API: it may be off, and would be a second path | A snapshot of the store, with the stream's `RangePlan` |
| Snapshots | A copy of the file, which needs its own reader | A nested mirror of the chain of chunks |

The first format had only committed headers. A restore would then have stopped `confirmation_depth` blocks short, hence the tail.

## Speed

Export writes through `object_store` and the page cache, and syncs one pack while it reads the next. With 1 MB blocks that is
about the rate of `dd`. With 1 kB blocks it was half: the plan of each pack, which reads its headers and index, took 14% of the CPU on one thread while nothing was written.
The next pack is now planned while one is written. For a million blocks on tmpfs and four shared cores, 2.21, 2.09 and 2.03 s became 1.96, 1.69 and 1.44 s. The second plan raised RSS from 256 to 360 MB.

A profile of `chainsync import` had a quarter of the samples in SHA-256, and most of the rest in page faults, zeroing and copies: each run had three new buffers.
Reading each body into one reused, aligned buffer changed 1.88 GB of cached files on three loaded cores from 2.05 and 2.15 s to 0.89 and 1.19 s,
and the system time from over 4 s to 0.4 s. On 32 cores with 3.96 GB of uncached files the disk limits it: 3.00, 3.14 and 2.97 s became 2.45, 2.74 and 2.92 s.

## SeaweedFS

The fixture's first upload takes about 13 s on a new server. The log suggested the pause between the creation of two volumes, but creating only one gained nothing.

## Faults that a model tester found

| Fault | Change |
| --- | --- |
| One wrong bit in the tail lost the header reply that also had the last committed headers, so an intact backup restored nothing | The reader checks the links of the tail's start, and ignores a damaged tail |
| One wrong offset made 65,536 bodies unreadable, so two copies with different faults could not complete each other | An offset that is out of order takes a neighbor's value |
| The guide's `tar --skip-old-files` kept a pack that a full disk had truncated | The command overwrites |
| A password that starts with `/` was parsed as a path, and shown | A path with `@` is refused |
