# Recovery without a scan

Bodies have no checksum of their own, and start-up may not grow with the chain. So recovery must know which index
entries name durable data without reading that data. These options were compared on paper, not measured.

| Option | Problem |
| --- | --- |
| Write the entry at publish time, verify the body when it is read | After a power cut an entry can outlive its body. The node would release a block that it does not have |
| Stamp each entry with the commit sequence number | A leftover entry becomes valid when the sequence catches up, so recovery must scrub a range of unknown size |
| Keep entries in memory until their bodies are synced (chosen) | Staged bodies are volatile while nothing commits, so a background thread flushes twice a second |

The commit record has two slots of two copies. With one copy per slot, rot in the newest record cannot be told from a
torn write, and the height would go back. Recovery writes the record again, because a torn write can leave one valid
copy whose height is then reported.

## What the fault tests found

- A process that was killed while it created nested directories left an ancestor unsynced. The next process synced
  only the parent, and a power cut then removed the whole store. Creation now syncs every ancestor.
- The first leak check failed on segments beyond a gap in the numbers. They are overwritten when the numbers reach
  them, so the check was wrong; it now requires that no file is left below the segment that receives writes.
- Dropping the cached pages of `commit` and `index` at start is necessary: without either, a failed sync followed by a
  reopen and a power cut loses a reported state or a body.
- Removing the sync of `segments/` in recovery fails no test. It stays, so that a spare is never renamed twice
  without a sync between, a sequence that the workload does not reach.

## Lost seals

After 33 power cuts, pruned nodes with buffered writes held 3-5 GB for 55 MB of retained bodies. A seal is not synced,
so a cut loses the seals in the page cache. The first guess was that the substitute, the highest staged height, delays
pruning by one staging window. That would be bounded. But the substitute was taken anew for each such segment and after
each restart, so with more than one cut for each window, pruning never advanced. On the in-memory filesystem, with 80
live bodies in about 18 segments and 40 cuts, the store grew to 178 segments.

| Option | Result |
| --- | --- |
| Write the substitute as the seal | Not built. It still passes only one unsealed segment for each window |
| Sync every seal | Not built. It adds a sync for each segment, and the last segment of each process still needs a substitute |
| Search the index for an entry that names the segment (chosen) | At most 20 segments under every kind of cut. It is exact, runs on the background thread, and frees stores that have already leaked. Recovery no longer writes seals |
