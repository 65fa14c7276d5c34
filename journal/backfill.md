# Fetching pruned bodies again

An archive whose data directory was emptied, while its engine kept its state, reported `synced` with no
body. So did a node whose `retain_blocks` was raised. A pruned node exited when its engine lost its state.
The cause was the same: `first_body_height` could only rise.

## Options

None was measured against the others; each alternative fails a requirement.

| Option | Why not |
| --- | --- |
| Fetch downward, lowering `first_body_height` as bodies arrive | Needs no new field, but a replay could start only after the whole chain is on disk, which a pruned node cannot hold |
| Lower `first_body_height` at once, and treat the gap as lost bodies | The node would advertise bodies that it lacks, and a restart would have to scan the index |
| Drop the retained bodies, and move the store back to the engine | Deletes data that was confirmed as stored |
| **A second range in the commit record that grows upward and merges** | Chosen |

The range lives in the record's zero padding, so format 1 stays. Its start is pruned like any other
height, so a replay needs only the staging quota. That puts low heights in late segments, which the store
therefore removes out of order.

Three rules came from reading the store:

- The record must cover a height before its body is requested. Otherwise pruning may remove the new segment.
- Index entries in the gap are never trusted, since they outlive their segments. That repeats at most the
  unrecorded part after a restart.
- The committer keeps its own set of written heights. Asking the window would miss a run that straddles a
  start which pruning has moved.

## What the simulator found

About one seed in 5,000 left a backfill stuck beside an honest archive. I suspected hedging and then the
congestion limit; both were wrong. After a timeout the peer could use only the memory share of failing
peers, which at a small budget holds no Bitcoin body. The head run normally clears such a record, and a
backfill has none. The lowest background run now takes ordinary memory. One native fleet seed (`mixed`
2010 at `0d42a39`) was stuck even so. It passed after the fleet's distribution was replaced, and I did not
find its cause.
