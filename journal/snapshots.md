# Snapshots

**Problem.** At 0.99 of the link, only fewer bytes shorten the time to tip. A pruned validator downloads 2 TB for a state of 0.5 GB that its neighbors have.

Creation, import and trust through the anchor exist. The operator copies the file. Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who stops at the block | The executor's thread, which offers and finalizes nothing above it until the export has started | Telling the executor the interval: every engine would have to split its batches |
| How commits continue | The executor exports from a view of its own: a version of the LSM tree, or open SQLite queries | A blocking export: 10 million accounts take longer than the 2 s allowed |
| An export that is still running at the next height | The new one is skipped | Cancelling the old one: with a short interval, none would ever finish |
| Storage | One file, renamed when complete, with the table of chunks at its end | A file for each chunk: thousands of syncs, and a partial copy looks valid |
| Chunks | Cut by the executor, so that each can be decoded alone | Cut by the node from a stream: every engine would need to reassemble records |
| The anchor's entry | A field of a checkpoint, so the block is within the commit limit before any header arrives | A list of ids: the import would have to wait for the headers |
| The copied file | Outside `snapshots/` | Inside it: `anchor export` would vouch for a file that the node had refused |
| A file that is present but wrong | A stall that names the cause | A replay: it fills the executor, so a second copy of the file would come too late |

Two details keep the ledger's chunks deterministic. A rejected or reverted block can leave accounts with the default value in the
database, so those are left out. The export also adds up the checksum again, and a mismatch counts as damage rather than becoming a snapshot.

## Measurements

One run each, on three loaded cores. With snapshots of 91 and 188 MB during a sync, the longest commit gap was 1.0 s. A node that started from a snapshot
at height 1,000 of 1,200 reached the tip in 3 s, against 16 s for the replay, with the same digest. It received 249 MB where about 100 were needed, probably because it
downloads from genesis until the executor reports its position.

## Not built

**Signers.** A statement `(height, id)` with a domain of its own, relayed like rejections, the two highest for each key. A signer signs
only the manifests in its own `snapshots/`, and only once a quorum has signed the block. Two ids at one height raise an alert. A node
accepts a quorum's id when the block is within its commit limit, so the import must wait for the headers, unlike today.

**Transfer.** The table of chunks is a list of lengths and hashes, as headers are for bodies. The scheduler's window could take it as a second
range of heights, with chunks written at their offsets in a sparse file. The import would stay as it is, and a kill would repeat only unsynced chunks.
