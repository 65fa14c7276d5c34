# Space for the files that cannot wait

Bodies can wait in memory; a commit, a save of the executor and a header cannot. With a fixed reserve of 16 MiB, a pruned ledger node on 570 MiB stalled for good at
height 420 of 1,200 (bug 3108), and an archive with an empty second disk at 126 of 600 (3112). Only the chosen options were built and run.

| Problem | Option | Judgment |
| --- | --- | --- |
| The executor cannot save | Drop the highest staged bodies after its `ENOSPC` | It acts after a storage fault, needs a new path through the index, and downloads twice |
| | **The executor states its need** | Chosen. The ledger asks for two saves and one copy of its tables, the most that a merge writes |
| Distant bodies take the space of the next one | A second reserve for the next body only | The last segment is never pruned, so it takes two segments, and a sidecar also needs bodies above the limit |
| | **Fit the staging quota to the free space** | Chosen. The quota is already granted in height order. Staged bodies settle at about half of the usable space |
| Bodies take the data disk | Use it last | Its write rate would be lost for the whole sync |
| | Keep a tenth or a half of it | With blocks of 2 kB, headers and index are a sixth of all data, so any share is too small for some chain |
| | **Keep 1 GiB, and move segments away below 0.5 GiB** | Chosen. It also frees a full data disk once a second one is listed |
| Writers count the same free bytes (4001) | A counter of promised bytes | A second account beside the filesystem's |
| | **Check under the lock that preallocates** | Chosen |

Still possible: another program takes the reserve, and the node stalls with `disk_full` until space is freed, although it could drop staged bodies.
A snapshot's export stops at the reserve, and its download does not.
