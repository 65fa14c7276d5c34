# Small blocks

**Problem.** The main job filled its link only with large bodies. Native blocks of 200 B came at 0.5 million a second, and Bitcoin blocks of 2 kB at 21,000.
In both profiles the coordinator's thread was busy all the time.

**Roofline.** On one EPYC core, a native block costs about 0.3 µs (200 B) or 2.1 µs (2 kB) to hash, 0.3 µs to read and check its header, and 0.35 µs in the built-in executor,
which is serial. All but the last run on any core, so the limit is the link, or near 2.8 million blocks a second. A Bitcoin peer cannot cancel, and is
asked for a bounded number of blocks. That bound over its round trip is its rate: 944 blocks at 85 ms were 11,000 a second.

## Headers for the window

The coordinator read each header to group it into a run, read it again for the request, and inserted its index entry into a tree.

| Option | Result |
| --- | --- |
| A column of lengths in the store | Not built: a new file to repair and migrate, and Bitcoin requests need every hash anyway |
| Verifiers read the headers of each reply | Not built: a second read, and a corrupt header would surface on a thread that cannot start its repair |
| Pool threads read pages of 1,024 headers ahead, and requests copy from them | Chosen. After any error the coordinator reads the page itself, and so takes its usual path to a repair |

The simulator never asks for such reads, so it stays deterministic. Writers now build a run's index entries, and the index keeps one entry for each run until the commit.
The window counted its limit of 524,288 blocks from the lowest missing one, so a block that was half a second late stopped all requests. It now counts only missing blocks.
The cache's limit of 262,144 blocks covered memory that no reservation did; that memory is now reserved.
