# What makes a node synced, and what it blames

| False report | Cause | Rule now |
| --- | --- | --- |
| Ready while 7,900 one-second blocks behind | `max_tip_age` was 24 h on every chain | 24 block intervals, at least 30 s. Such a gap has a probability of 4e-11 per block |
| Ready in half of the samples at the tip of a fast chain | The committed height had to equal the limit at one instant | It must reach, within 5 s, a height that was the limit |
| `below_anchor` while honest headers arrive | Progress was a share of `min_chain_work`, of which early blocks have almost none | Verified work that grows by 20% also counts. Headers of constant work stop doing that within 40 s |
| Commits stop when standard error is full | Every thread wrote its own log lines | One thread writes them, and the others drop. It also draws the progress bar, whose lock a blocked write holds |

For the third row I rejected progress in timestamps: the native genesis is years older than its child, so
the first header would count as nearly all of the way.

## The clock

A header from the future is either a lie or a slow clock. My first rule blamed the clock if no peer's chain
ended without such a header, or if a majority had one and the tip was ahead of the clock. An independent
check on real processes broke it three ways:

| Case | Got | Added rule |
| --- | --- | --- |
| Fleet members share one slow clock and outvote their sources | `synced` | A peer that stops at a tip far ahead of the clock is no witness |
| The clock steps back below the stored tip | `synced`, since the age saturated at 0 | A tip beyond the allowed drift blames the clock by itself |
| A lone liar adds a future header to a day-old tip | `clock_behind` | The header's parent must be recent |

A liar that is the only peer and extends a recent tip still looks like a slow clock. The node is not ready
in either case.

## Rejections

A rejection is durable, so the node verifies the rejected body again, in the very memory that the executor
got. Reading it from the store would miss a buffer that changed after its write. Always executing it a
second time would change what every engine sees. So the feed keeps up to 64 MiB of unacknowledged bodies,
and only a block beyond those is offered twice.
