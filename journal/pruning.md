# Pruning a store whose bodies arrive out of order

**Problem.** `scenarios/pruning_distant_body.toml` has 100,000 blocks, tiny and then full, and `retain_blocks = 100`.
Release 0.2.0 kept all 6 GB. It pruned segments oldest first and stopped at the first whose seal was too high, and an
early segment held a body near the tip. No rule of the testbed looked at disk use.

Peak disk use for seeds 1 to 3, on a loaded 32-core VM with ext4. The documented bound is 4.52 GB.

| Option | Peak, GB | Efficiency |
| --- | --- | --- |
| Release 0.2.0 | 6.05, 6.02, 5.99 | 0.905, 0.922, 0.945 |
| Each segment by its own seal; holes only at the bound, which these runs did not reach | 2.69, 3.88, 3.21 | Not compared |
| Also holes once the unused space exceeds what the last 2 s wrote (kept, `7b21275`) | 1.63, 1.62, 1.42 | 0.915, 0.861, 0.951 |

The first and the last row alternated. The last is a development build against a release build, under a load average of 30, so
the efficiencies show no more than that neither collapses.

**Wrong guess.** I expected one distant body, so that removing segments in any order would be enough. Listing the live bytes
of each segment showed 40 segments with 2 to 20 MB each. Bitcoin headers give no lengths, so while the mean body is tiny,
slow peers get heights that turn out to be gigabytes ahead. Even with exact lengths, a segment lives until its farthest
body is pruned: one quota of mostly dead segments, plus one of staged bodies, is twice the documented bound. The seeded
test in `tests/store/pruning.rs` has that shape.

**Options that were not built.**

- Copying live bodies forward frees the same space, but writes them twice and races with the coordinator's own index updates.
- One tail for near and one for distant bodies only moves the problem into the distant tail.
- Charging dead space to `staging_quota` turns a disk problem into an idle link.
- Punching every dead page at once gives up the reuse of whole segments, which is worth 37% when the disk is the limit
  ([store-writes.md](store-writes.md)). Hence the allowance of 2 s of writes, which is 7 GB at that rate, so that only the bound applies.

Holes need no change of format and no sync: they cover only pages that no durable or pending index entry above the first
body height names. The index is searched only when the allocated bytes exceed what the last search explains, so an in-order
sync searches once for every few segments of growth, and an archive never. The separate pruning of backfill segments became
unnecessary. The fault test now runs with a quota of 0, and punches holes in 7 of its 12 seeds.

**The executor's share.** Bodies are pruned only once the executor's state is durable, and the built-in one saved once a
second: 0.8 GB at 800 MB/s, twice the bound's allowance. It now saves up to ten times a second once 100 MB are unsaved.
The cost of those syncs at the disk's limit was not measured.

The simulator's store has no segments, so its rule checks the coordinator's part of the bound, which is the bodies that it keeps.

## Two races

| Seen | Cause | Fix |
| --- | --- | --- |
| `mixed` seed 13003761 exceeded the disk bound by 4 MB, for 0.2 s | The check's. The executor persisted 420 MB at once, which the check counted as prunable before any commit could prune them. Disk use does not change at that instant | A durable height is due with the first commit that begins after it, or as soon as none runs |
| A body was pruned while `/status` still named it | The driver started a commit before it published the status of the same pass. The audit saw only the rare case that also broke `retain_blocks`; `first_body_height` could be stale after any pruning commit, until the driver had its result | A commit that prunes starts after the status and the claims are published |

I took the stale time for the status interval of 50 ms, and my first test, which polled every 2 ms, passed without the fix. The result of a
commit is published at once, so the time is usually below a millisecond. The test now polls without a pause, and fails 5 of 5 without the fix.
