# Snapshots

**Problem.** At 0.99 of the link, only fewer bytes shorten the time to tip. A pruned validator downloads 2 TB for a state of 0.5 GB that its neighbors have.

This entry covers creation, trust and the start of a node; [another](snapshot-transfer.md) has the transfer. Only the chosen options were built; the others were rejected by reasoning.

## Creation

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who stops at the block | The executor's thread, which offers and finalizes nothing above it until the export has started | Telling the executor the interval: every engine would have to split its batches |
| How commits continue | The executor exports from a view of its own: a version of the LSM tree, or open SQLite queries | A blocking export: 10 million accounts take longer than the 2 s allowed |
| An export that is still running at the next height | The new one is skipped | Cancelling the old one: with a short interval, none would ever finish |
| Storage | One file, renamed when complete, with the table of chunks at its end | A file for each chunk: thousands of syncs, and a partial copy looks valid |
| Chunks | Cut by the executor, so that each can be decoded alone | Cut by the node from a stream: every engine would need to reassemble records |
| The anchor's entry | A field of a checkpoint, so the block is within the commit limit before any header arrives | A list of ids: the import would have to wait for the headers |
| A file that is present but wrong | A stall that names the cause | A replay: it fills the executor, so a second copy of the file would come too late |

Two details keep the ledger's chunks deterministic. A rejected or reverted block can leave accounts with the default value in the
database, so those are left out. The export also adds up the checksum again, and a mismatch counts as damage rather than becoming a snapshot.

## Trust

| Question | Chosen | Rejected |
| --- | --- | --- |
| The statement | One signature for each snapshot, the two highest of each key. Any order of arrival gives the same set | One list for each key, replaced by a newer one: it needs a clock or a counter that survives an empty disk |
| What proves "my executor produced it" | The writer records the id in a file beside `snapshots/` before the rename, and the file must match it | Every file in the directory, as `anchor export` had it: an operator who copies a snapshot there makes one executor count twice |
| Where signatures are stored | A cache file, verified on load | The commit record: five signers would push its 4 KiB page into the overflow file on every commit |
| Repeats | One signature every 5 s, in turn | All of them, as for commits: 5.4 kB with 16 signers, which is 5 s of a non-member's rate |
| A signer that imported a snapshot | It signs only its later exports. By induction, each signed state has an honest executor behind each block | It signs nothing until it has replayed: replacing two signers would end the fleet's snapshots |
| When the alert ends | When the two executors agree on a later block | When the signatures are displaced: two intervals after the repair |

## The start

A replay cannot be undone, since an import needs an empty executor, and an old snapshot is nearly a replay. So every liar's move is one of three:

| Move | Answer | Rejected |
| --- | --- | --- |
| Replay an old quorum's signatures, and serve that snapshot fast | The download starts at once, but the import waits until every listed address has been dialed. A snapshot that saves more chain time than twice the bootstrap's age replaces the target | Always switching to the newest: with an interval shorter than a download, none ends. Waiting only for the dials in progress: a test with 40 addresses and 2 slots imported height 10 instead of 180. Dialing the rest beyond the slots, as a hold does: they were evicted before their signatures were checked, so it is now an ordinary search |
| Claim the newest, and withhold or drip it | Trials of 20 s, by verified bytes only. The newest snapshot with a quarter of the best rate wins | A minimum rate: either a slow link never finishes, or the liar stays just above it |
| Withhold everything | 20 s without a candidate, and 2 minutes without a byte, counted only while the node could replay | No replay without the operator: a fleet's first start would hang |

**Blocks during the import.** The committer treats the snapshot's block as the position of an executor that is ahead, which skips the earlier bodies durably, and
commits nothing until the executor reports a position. If that is lower, the existing replay of pruned bodies takes over. Moving only the window was rejected: its claims to
peers would have covered bodies that the node lacks. A restart had to get the same guard, or a store with such a skip would have committed blocks that no executor had.

The first version fetched `retain_blocks` below the snapshot, as for any executor that is ahead. With a snapshot at 400, a tip at 490 and 120 retained blocks, 90 of 220 bodies were pruned
within seconds. The backfill now starts at the commit limit's retention.

## Measurements

[The figures](../docs/performance.md#starting-from-a-snapshot) are 1.06 to 1.09 times the bound at 1 Gbit/s. The version with a copied file downloaded from genesis until the import ended, and received 249 MB where about 100 were needed.

- The generator builds its snapshot from a plain array, without the ledger's code. A real export of the same 10 million accounts had the same id.
- The worst gap was expected in the import, which one thread does at about the link's rate; its profile is flat, inside the LSM tree's writer. It overlaps the download and ends within 1.5 s of it, while
  blocks fill the link, so it was left alone. At 10 Gbit/s it would be the limit.
- With 3 cores at 1 Gbit/s, the later blocks' signatures are the limit, and a small retention gives them nothing to hide behind: 1.62.
- The ETA first followed the import, so one late chunk showed 28 minutes where 10 s remained. It now follows the download until that ends.
