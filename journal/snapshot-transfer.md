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
