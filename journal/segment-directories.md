# Segment directories

**Problem.** An archive of 30 TB needs several disks, and the store had one directory and one open segment.

| Question | Options | Choice |
| --- | --- | --- |
| Where is a segment? | Its number modulo the count; a field in the index; a lookup by name in each directory | The lookup. The first breaks when the list changes, and the second when files are moved. It costs one failed `openat` for each other directory |
| Which disk gets a write? | In turn; by free space; by bytes in flight | Bytes in flight. In turn, the slowest disk sets the pace |
| An empty directory that had segments | Always refuse; always fetch again | It is an unmounted disk if its recorded mount point is no longer one, and a lost disk otherwise. Always fetching would fill the root filesystem under the mount point, and always refusing needs an operator for each replaced disk |
| A directory leaves the list | Forget it; copy its segments; go on reading it | Go on reading. Copying terabytes at a start is worse than `mv` |

The fault test found that a kill followed by a power cut could lose the whole new data directory, but keep a segment directory that names its id. Every later start then refused
that directory. The data directory and its ancestors are now synced first.

Real mounts were tried in a private namespace: a disk that filled, one that was unmounted and mounted again, and a directory that was deleted under a running node, whose 668 blocks were
fetched again within 2 s. That the rates of separate disks add up was not measured, since the machine has one; a test shows that a blocked directory gets no further write.
A lost disk is repaired 1,024 blocks at a time, twice a second, which is slow for small blocks.
