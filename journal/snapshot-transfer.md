# Transfer of a snapshot

**Problem.** An empty node must fetch a [snapshot](snapshots.md) from untrusted peers, with everything that blocks have: the scheduler's answers to
liars, the memory budget, the fleet's distribution, and resumption after a kill. The core is already too large for a second downloader.

## Options

Only the first was built. The others were rejected from reading the code.

| Option | Result |
| --- | --- |
| **The snapshot is a `Chain`, and a nested node syncs it** | The core gains a budget partition and an offset for peer ids. No frame is new. It costs a second connection to each peer, and a second set of threads |
| The window takes chunks as a second range of heights | No further connections. But credits, `Have`, pieces, importers, the head run and the store's index all assume one range, so each would need a second key |
| A `Chain` with a `Storage` over the snapshot file | `Storage` covers only headers and the index. The driver's writer, reader and server use the store directly, so they would have been written twice |
| A nested node whose executor writes a snapshot file | One format on disk, but each byte is written twice |

## Details

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a client learns the checkpoint's height from an id | A hash starts with its height, and keeps 224 bits of BLAKE3 | A frame or a first connection for the manifest: one more step that liars can delay. Headers that each commit to the next one: no false branch would link, but a hash would no longer identify a header, which repairs assume |
| Where the manifest is | In the last header, so it is known once the chain is anchored | In the first block: its root depends on all later ones. In the last body: the import needs the format first |
| What serves a node's own file | The ordinary connection with another source of replies. The outer coordinator sees a peer without blocks | A nested node for each file: a store and threads for each, with nothing to schedule |
| A file that is deleted while it is served | Each read opens it by its path | An open descriptor: a client could keep deleted files on the disk |
| What serves a received snapshot | The nested node, which stays | A conversion to a file, which writes it again |
| When a listener reads the Hello first | Only if it has or expects snapshots, and after admission | Always: it would change every handshake. Before admission: waiting sockets would have no bound |
| Memory | A partition that reserves on demand | A fixed half: it would stay reserved after the import. A plain share: headroom applies only to the root budget, so the nested head run would have no reserve |

Headers of a snapshot cost no work. The first draft let anybody extend the chain beyond its checkpoint, and the node would have
stored those bodies. No block may now follow an empty body.

The first draft also called a transfer complete only with the manifest's block. An import ends one block earlier, so the node could
have deleted a snapshot as partial just after importing it. Both were found by reading.

The simulator has no nested node. It covers the transfer only as far as that is an ordinary sync below a checkpoint.

## Measurements

The main figures are in [performance](../docs/performance.md#the-transfer-alone). One of three runs reached 0.9 of the link. The slowest was the first on a fresh machine, and a timeout of
the whole command then cut off rclone. Why the runs differ was not examined.

On a disk, rclone was faster. The likely cause is that the nested node's executor releases each chunk from memory at once, so the import reads all of them back from the disk that is also
being written. Keeping chunks cached until the import has read them was not tried.

These ran with a development build, and with both ends on three cores that were shared with other work:

| Case | Result |
| --- | --- |
| 4 GB at 4 Gbit/s | 0.84 and 0.94 of the link; rclone 0.80 and 0.81 |
| 5 GB at 10 Gbit/s, limited by the cores | 0.59, 0.51 and 0.51; rclone 0.61, 0.62 and 0.54. No function dominates the profile |
| 32 nodes in two sites, 250 MB, 100 Mbit/s each | 31.7 s, with 1.46 and 1.26 copies into the sites |
| 18 nodes in two sites, 480 MB, 200 Mbit/s each | 28.2 and 29.0 s, with 1.13 to 1.28 copies |
| A listed peer of release 0.4.0 | It kept its connection for blocks, and counted no ban or waste |
