# Relay policy: rare blocks from few relays, unrelayed blocks from sources

[Fleet distribution](fleet-distribution.md) has replaced this policy.

## Problem

When every uplink equals every downlink, a fleet's upload capacity is exactly its demand. A node can
finish within 1.5 times the single-node bound only if uplinks are over two thirds busy with useful
bytes. The first policy used the single-node scheduler for relays and a uniformly random unrelayed
block for sources. In the simulator, 100 nodes broke the progress promise (a 30 s gap), with 1.7
million `Busy` replies and a redundant ratio of 0.27. On 30 real processes the 95th percentile was
1.41 times the bound and the archives sent 3.48 copies.

The links were full, so the cause was not idleness. Each node asked all its 60 relays at once, so a
body moved at a sixtieth of the link on every hop. The rescue logic took that for lateness and
added duplicates, which made it worse.

## What changed

1. At most 8 relays send to a node at a time (more on fast links), in random order.
2. Only the head run is rescued: from relays after 0.5 s, from sources only after 6 s.
3. A relay is asked for the rarest of four random runs, or for the lowest run 30% of the time.
4. A source is asked for a random run that no relay holds, biased toward lower ones.
5. A busy server is left alone for 0.2 s instead of 0.05 s.

Changes 1, 2 and 5 were measured only together: they are the "lowest run always" row below.

## Options

`scenarios/fleet/nodes_100.toml` in the simulator, seed 1, one run each. Times are multiples of the
single-node bound. The reference has 8 flows, 30% lowest runs, and choices among 256 runs.

| Variant | Median | 95th | Slowest | Slowest first commit | Archive copies | Redundant |
| --- | --- | --- | --- | --- | --- | --- |
| First policy | | | violation | | | 0.27 |
| Reference | 1.11 | 1.22 | 1.31 | 14.0 s | 1.34 | 0.040 |
| Lowest run 60% of the time | 1.13 | 1.25 | 1.38 | 12.9 s | 1.47 | 0.026 |
| Lowest run always | 1.17 | 1.29 | 1.39 | 12.8 s | 1.87 | 0.033 |
| 4 flows | 1.18 | 1.33 | 1.41 | 8.5 s | 1.28 | 0.041 |
| Relay choice among 64 runs | 1.10 | 1.23 | 1.31 | 14.0 s | 1.53 | 0.028 |
| Source choice among 96 runs | 1.10 | 1.20 | 1.33 | 8.0 s | 2.06 | 0.024 |

Both choices now draw from 128 runs, which trades some archive egress, far below its limit of 4, for
an earlier first commit.

## Wrong guesses

- Rarest-first looked essential, because in-order selection leaves laggards with nothing to upload.
  It gains 7 points at the 95th percentile. Limiting flows and duplicates gained the rest.
- Any peer that announced a body counted as a relay. A node that joins a synced fleet would then use
  only 8 of its neighbors. A relay must now be more than 16 bodies behind its own tip.
