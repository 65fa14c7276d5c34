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
