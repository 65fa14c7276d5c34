# Shaping links in user space

## Problem

Efficiency targets of 0.95 need a link that is exact to a fraction of a percent. The testbed has no
root, each peer is its own process, and a node's downlink is shared by all of them. Timers have a
resolution of 1 ms and fire late.

All figures are from `cargo bench -p chainsync-testbed --bench peers`, one run each unless a range is
given, on 32 cores at a load average of 20 to 400. That understates speed and makes the accuracy
figures a worst case.

## Where to shape

| Option | Result |
| --- | --- |
| Kernel queueing disciplines | Not built: they need root or user namespaces |
| One proxy in front of each node | Not built for peers. The relay is this design and costs 1.05 CPU s per GB at 10 Gbit/s, on top of the sender. A peer that shapes itself costs 0.57 in total |
| Senders pace themselves against shared memory | Chosen. A link is one atomic timestamp, so a killed or paused process holds no lock |

A connection writes a quantum and then charges it: the timestamp advances by the quantum's link time,
and the connection waits until then. Charging afterward counts only what the socket took, and lets a
short reply pass at once, as a fair queue does. One outstanding charge per connection gives round
robin: 50 processes get 0.99 to 1.01 of an equal share.

The uplink and the downlink have separate quanta. With one common quantum, a slow peer would spend
its downlink turn on 1 kB while a fast one spent it on 60 kB.

## Late timers

| Credit for lost time | 100 kB/s | 1 Gbit/s | 10 Gbit/s | Downlink, 2 peers | Downlink, 50 peers |
| --- | --- | --- | --- | --- | --- |
| None (that run also used BBR) | -10.6% | -68% | -77% | -41% | 0.00% |
| Up to 40 ms, except while idle or the socket is full | -0.1% | 0.0% | -1.7% to -8.5% | 0.0% | 0.0% |
| Up to 40 ms, except while idle (chosen) | | | -0.01% to -0.05% | | |

With 50 busy connections the queue hides every late timer, so the main scenarios alone would never
have shown the first row's error.

An ordinary token bucket with a 40 ms depth was rejected on paper: an idle 500 Mbit/s peer would
deliver 2.5 MB instantly, which is just the case of a duplicate request for the head block.

Wrong guess: the loss at 10 Gbit/s looked like preemption of the peer. Raising the priority of the
benchmark changed nothing (-4.8% to -8.5%). The cause was that each brief wait for a full socket
discarded the credit from the timer before it. The relay had the same fault with its small buffers
(-0.86% at 1 Gbit/s, then +0.01%).

## Quantum

| Quantum | 50 peers at 20 Mbit/s | 50 peers at 480 Mbit/s |
| --- | --- | --- |
| 0.5 ms of link time | 18.6 CPU s per GB | 1.04 |
| Up to 5 ms or 64 KiB, while a round-robin cycle stays below 25 ms (chosen) | 5.2 | 0.80 |

The fixed quantum made slow peers write 1,250 bytes at a time. A fixed 5 ms would instead give a
shared downlink a cycle of 250 ms, so each bucket counts its connections.

## Latency

A peer delays only its input, by the whole round trip. That equals a symmetric link with the peer's
clock shifted, cancels included, and bulk data needs no delay buffer. Timers fire about 1 ms late, so
1 ms is subtracted.

Wrong guess: the relay first delayed each direction by half. At a setting of 2 ms the correction
removed both halves, and the round trip was 0.2 ms. With the whole delay in one direction it is 2.3 ms.

## Smaller choices

| Change | Before | After |
| --- | --- | --- |
| Reno on loopback instead of the system's BBR, one unshaped peer | 0.48 CPU s per GB | 0.29 |
| Stop polling the endpoint once no reorg is left, and poll the parent every 500 ms instead of 200; 500 idle peers | 0.80 cores | 0.11 |
