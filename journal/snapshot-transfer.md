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
the whole command then cut off rclone. [A profile](#what-limits-the-rate) shows how little slack there is.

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

## What limits the rate

The runs of this section and the next used a release build of the example that predates "Cancel the requests that overload a fleet's sources" (`31c88f22`). They ran on tmpfs, with all nodes on 8 cores of a shared machine
with 32 cores and a load average of 29 to 99. So the conclusions rest on byte counts, `perf`, and each thread's CPU time and run-queue time from `schedstat`, and wall times are only indicative.

**Roofline.** The link carries 0.994 of its rate as payload. The first chunks arrive 0.15 to 0.26 s after the start, and the import ends 0.05 to 0.09 s after the last. That allows 0.96 for 8 GB and 0.98 for 20 GB.

| `link --gigabytes 8`, share of the link | rclone | Writers: CPU, s | Writers: waiting for a core, s | Network thread: waiting for a core, s |
| --- | --- | --- | --- | --- |
| 0.74 | 0.59 | 5.9 | 4.0 | Not recorded |
| 0.78, under `perf` | 0.65 | 6.9 | 4.3 | 3.0 |
| 0.81 | 0.60 | 6.8 | 4.0 | 2.9 |
| 0.83 | 0.59 | 6.6 | 3.8 | 2.5 |
| 0.95 | 0.61 | 6.6 | 0.3 | 0.5 |

The runs differ in their waits for a core, and hardly in their work. With free cores the link stayed at 95 to 100% after the first 0.25 s. No run had a stall or sent over 1.003 copies.

| Serial stage of the client | CPU s/GB | Share of a core at 10 Gbit/s | Work |
| --- | --- | --- | --- |
| Allocation of segments | About 0.6 | About 75% | `fallocate`, one call at a time [under the store's locks](mirrors.md#what-limits-a-restore); 69% of the writers' time |
| The network thread | 0.47 | 59% | Socket reads 52%, BLAKE3 34%, checksums 6% |
| The import | 0.38 | 48% | Reading the chunks back 78%, checksums and the example's digest 18% |

**Cause.** The allocation has the least slack: the link idles once it gets under three quarters of a core, or a page costs a third more. The earlier 0.78 was the first run on a fresh machine.
My guess is that the first use of each page of that VM cost that third; I did not measure it.

**What would remove it.** Allocating segments outside the locks, several at a time, would leave the network thread as the limit, at 2.1 GB/s. Hashing on other threads would make it the import, at 2.6 GB/s.
Keeping chunks in memory until the import has read them would save 0.3 s/GB. None of these was built.

## Copies into a site

**Roofline.** One copy, and under 1% for packet headers. The source's limit of 1 Gbit/s needs 7.2 s for 0.9 GB. A node received 1.000 to 1.003 copies on average in every run, so the excess is the same chunk
imported by different members. These are runs of `fleet`; 100 nodes were not run again.

| Nodes | Snapshot | Copies into each site | Mean |
| --- | --- | --- | --- |
| 24 in two sites | 0.24 GB | 1.37 and 1.36, 1.38 and 2.41, 1.18 and 1.38 | 1.51 |
| The same | 0.9 GB | 1.76 and 1.24, 1.34 and 1.56, 1.31 and 1.32 | 1.42 |
| 12 in one site | 0.9 GB | 1.01, 1.07, 1.07, 1.12, 1.34, 1.37, 1.41 | 1.20 |

I sampled the received bytes of each socket with `ss` about every 0.5 s. That misses the last bytes of a connection, so the following are lower bounds.

- **It is not a fixed cost of the start.** Nearly four times the snapshot leaves about the same share.
- **With two sites, the largest excesses pass between the sites.** A site took 0.46 to 0.65 copies from the source and 0.55 to 1.00 from the other site, where 0.5 of each would do.
- **With one site, it arrives at the end.** In the three worst runs the source had sent 0.97 copies, and members had relayed only 6.9 to 7.8 of the 11 that they need. Both flows nearly paused, for up to a second or two,
  and the source then sent 0.30 to 0.37 more. In the one such run with counts for each node, one member had imported 0.94 copies, and three others imported 0.41 in all.
- **The benchmark distorts the election.** A site has one address, and a node admits 8 inbound connections from a host. The source supplied 8, 4, 4 and 2 of the 12 members in the four runs with those counts.
  The 24 nodes also needed 99 to 112 s of CPU for 0.9 GB, so at least 12 of their 16 to 22 s on these cores.

**The cause is not isolated.** My guess is that with few importers, the members trail an importer whose uplink is no faster than the source's, and then import chunks that the site already has,
by the fallback or the deadline of the head run. The example logs neither. The next steps are an address for each node, and a count of imported bytes by the rule that allowed the request.
If the guess holds, a member should keep waiting for a local holder while that holder delivers, within the progress promise.
