# Scheduling without body lengths, cancel or work claims

The scenarios were written for the native protocol. Running them with `--protocol bitcoin` showed
three faults. Each figure is one run on a 32-core VM that other work loaded heavily.

## Reservations

A header gives no body length, so each request reserved the maximum of 4 MB. In
`scenarios/ci/starvation.toml` (50,000 blocks of 2 kB) the node reported `memory` as its bottleneck,
with 1.99 GB reserved and an RSS of 45 MB.

| Option | Result |
| --- | --- |
| 4 MB for each request | 13.3 s; 4,500 blocks/s |
| One 4 MB reservation for each connection, since replies are ordered | Not built: a finished body keeps its memory until it is written, so the next reply still needs a new reservation |
| Stop reading until a reservation can grow | Not built: the head block may be behind that reply on the same connection |
| Twice the mean length, grown when the reply starts; discard the reply if that fails | 5.0 s; about 14,000 blocks/s. Chosen |

A request is still admitted only if 4 MB are free, so one reservation can always grow. The head
block and any block that was discarded once keep the full reservation, which guarantees progress.

## Backlog that cannot be cancelled

In `scenarios/small_budget_flood.toml`, empty blocks turn into full ones. Slow peers then held up to
128 requests that had been sized as empty. The coordinator fetched those blocks elsewhere, and the
slow peers kept sending them. My first guess was that discarded replies caused the waste, but after
the step every reservation is twice the block's length.

| Option | Time | Redundant bytes |
| --- | --- | --- |
| Let the backlog drain | 36.0 s | 1.45 |
| Close a connection with 8 or more requests and over 5 s of backlog | 11.3 s | 0.04 |

The same change took redundant bytes from 0.23 to 0.00 in `small_budget_drip.toml`, and from 0.45 to
0.09 in `small_budget_hold_head.toml`. The minimum count keeps a slow peer with one block connected,
and keeps a drip peer from returning with a clean record.

## Polls held commits

A peer that is itself syncing announces nothing, so each peer is asked for headers every 10 s. The
poll started a proof, as a claim does. A drip peer's reply waited behind its body, counted as a proof
in transfer, and held commits for the full 25 s. `reorg_and_follow.toml` passed with a gap of 24.6 s,
against 2.0 s on the native protocol. A poll now holds nothing until it delivers new work, and the
gap is 0.3 s.
