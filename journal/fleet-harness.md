# Measuring a fleet on separate machines

## Problem

The table of 300 machines for release 0.5.0 came from scripts that were not kept. It must be repeated after each large change, and
306 machines cost five core-hours a minute, so a run has to start, end and report without anyone watching it.

## Design

| Need | Chosen | Rejected |
| --- | --- | --- |
| Copies into a site, with headers | The kernel's `tcp_info` of each connection, by remote address, with the final counters of closed ones | `site_bytes` has only bodies. `/peers` forgets closed connections. Interface counters do not tell the origin, and firewall counters need a program that a host may lack |
| The time at which a block is mined | `peer --start-time`, equal to the tip's timestamp and the nodes' start | Each peer's own start, which differs by the time to generate the chain |
| The end of a run | Each host sends every other its ready time by UDP every 5 s, and all compute the same end | A fixed duration wastes minutes. A node that stops by itself takes blocks from the slower ones |

A wrong guess: `tcpi_bytes_sent` is not what a link carried. It includes what the host's own shaper dropped, and showed 469 Mbit/s on a link of 300.
The tables have the acknowledged bytes, and that figure beside them.

## The question for a small cluster

Do the steps work on separate machines as they do in network namespaces: host names as sites, the kernel's counters through tunnels,
the common start and end, plain TCP's baseline, and the size of the traces? Namespaces share one kernel, clock and `/proc`, and this kernel cannot delay packets.
Twelve members and two outside hosts are the fewest with a signer, an archive and pruned nodes in each of three sites.

## Answer

They do. Fourteen one-core machines ran for seven minutes: members at 100 Mbit/s in sites 30, 50 and 70 ms apart, and 50 outside peers on two hosts of 300 Mbit/s at 40 ms.
Each column is one run, and no sample broke a rule. The two outside hosts were the limit of the first, at 262 Mbit/s and 96% of a core, so these figures say little about 300 members.

| | 2 million blocks of 500 B, `86014042` | 400 blocks of 1 MB, half of the nodes on 0.5.0 | Then four nodes rejoin |
| --- | --- | --- | --- |
| Until 90% were ready | 109 s | 50 s | 44 s |
| Over the links' time; over plain TCP's at 11.8 MB/s | 1.37; 1.30 | 1.37; 1.30 | 1.11; 1.05 |
| Copies from honest and from hostile outside peers | 5.7, 1.3 | 3.5, 0.7 | 2.6, 0.4 |
| Copies into a site | 3.1 to 3.3 | 1.6 to 2.8 | 1.1 to 1.8 |
| A new block: median; p99 | 0.42 s; 0.82 s (5 blocks) | 0.50 s; 1.10 s (17 blocks) | 0.44 s; 1.72 s (22 blocks) |

The recorder took 1% of a core, and its compressed traces grew by 250 to 350 B a second on each member.
