# The syncs of a commit

## Problem

With an fsync of 1 s, a node in a fleet of twelve had a commit gap of 30 s. A commit synced each segment, their directory, `index`, `headers`,
`hashes` and both slots in series: seven syncs or more. The background flush did the same, and took the lock between any two commits. A block
needs two commits, one for its release and one for its execution, so a gap was four such sequences. Cache files added two syncs each on the same thread.

## Options

| Option | Syncs in series | Verdict |
| --- | --- | --- |
| Overlap only the syncs of the data files | 4 | Not built: two commits are 8 |
| Also write both slots at once, in a file of four slots | 3, or 2 | Not built. Losing the newest pair would look like a torn write, and lower the height without an error |
| Release only bodies that an earlier commit has synced | 2 | Not built: a new block would need three commits, on every disk |
| Write the slots while the bodies and the index are synced | 2, or 3 with new headers | Chosen |

The record can precede the bodies because a release is acted on only after the commit has returned. A crash in between leaves a release without
its bodies. The executor has not seen them, and its position ends the release at the next start. Committed bodies were synced by the commit that released
them. Where that does not hold (a backfill, an executor that is ahead), the store sees such an entry in the batch, and writes the record last.

The first segment number in the record trails by one commit, since the removal of the lower files is not yet durable. The in-memory filesystem runs
concurrent jobs in a seeded order, so the power-cut tests reach both orders.

A flush now starts only 0.5 s after the last commit has ended, and cache files have their own thread.

## Result

Twelve nodes with 500 blocks of 500 kB and uplinks of 50 Mbit/s, one of them with an fsync of 1 s, in one run on four cores: that node's longest gap was 4.0 s once its disk
was slow. The gap during which the disk became slow took 6.3 s; the fleet's longest on a fast disk was 6.2 s. The two changes were not timed separately.
