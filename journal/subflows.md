# Subflows: more than one TCP window for each peer

## Problem

With default buffers one connection carries about 3 MB per round trip, and with CUBIC at 0.1% loss about
60 kB. `0248ade` got 115 MB/s from three archives at 70 ms on a 4 Gbit/s link, 18 MB/s from one at 150 ms,
and 32 MB/s in the main job with loss. Neither the testbed nor the simulator had a window, so nothing showed it.
Both now have `[tcp]`.

## Options

**A. Several whole connections for each peer.** Not built. Each needs its own handshake, request queue and serve
queue, and the scheduler, the upload scheduler and the waste ledger would all have to sum over them. Its merit is
that a stalled connection delays only its own blocks.

**B. Subflows below the connection (chosen).** The first connection keeps every frame. Payload bytes go to whichever
subflow is writable, and an 8-byte mapping follows on the first connection. Because the mapping is written after
the bytes, a partial write needs no buffer. The receiver reads the subflows in mapping order straight into the
body's buffer, so the kernel does the reordering. There is one peer, one reply order and one serve queue, so slots,
blame and the upload limit needed no change. The cost is head-of-line blocking across subflows.

**C. BBR and a 64 MiB send buffer on the serving socket.** Commit `65c2597`, reverted by the next one. Ten lines.
It needs `CAP_NET_ADMIN`, or sysctls that allow BBR and raise `wmem_max`, and the receiver's `tcp_rmem` (32 MiB
here) remains a limit. It was measured as root.

| Path | B, MB/s | B, CPU s/GB | C, MB/s | C, CPU s/GB |
| --- | --- | --- | --- | --- |
| Three archives, 70 ms | 330 | 0.75 | 230 | 0.85 |
| The same, other machines | 387 (78 s) | 0.92 | 295 (25 s) | 0.87 |
| One archive, 150 ms | 78 | 1.31 | 68 | 1.09 |
| The same, other machines | 66 (85 s) | 1.53 | 27 (25 s) | 2.07 |
| Main job, 0.1% loss, CUBIC as the default | 74, 2% redundant | 3.52 | 89, 10% redundant | 3.46 |

One run of 45 s each unless noted. CPU time is the downloading node's; the server's was not measured. The rows for
other machines are development builds of `ec2e94a`. C is as good under random loss, where BBR is the remedy, and B
is faster on long paths and needs no privilege. QUIC was not built.

## Results

`3f33332` against `0248ade`, release builds, in the order old, new, iperf3, three times. AMD EPYC VMs with 4 or 8
cores, Linux 7.3, scripted peers. Runs last 60 to 105 s; one that had not reached the tip by then was stopped, and its
rate is the stored bytes over the time since process start. No run broke a promise. The VMs are joined by tunnels that
use their cores, and speeds vary between runs. The MTU is 60,000, except that host routes set 1,500 on the lossy path.

| Path | Old, MB/s | New, MB/s | Plain TCP (streams for each peer) | CPU s/GB, old and new |
| --- | --- | --- | --- | --- |
| Three archives, 70 ms | 115, 112, 114 | 286, 208, 371 | 450 (32), 362 (8), 436 (32) | 0.9-1.2, 0.9-1.1 |
| One archive, 150 ms | 18, 18, 18 | 70, 108, 91 | 153 (32), 136 (16), 167 (32) | 1.6-2.5, 0.7-1.2 |
| Main job, 80 ms, 0.1% loss, CUBIC | 33, 32, 31 | 90, 89, 71 | 85 (8), 32 (1), 98 (4) | 4.7-5.1, 2.8-3.2 |

The main job at 80 ms without loss, after the first commit. Its link is full without subflows.

| Senders | Old, MB/s | New, MB/s | Plain TCP | Redundant, old | Redundant, new |
| --- | --- | --- | --- | --- | --- |
| CUBIC | 124.0, 123.6, 123.6 | 124.3, 124.3, 124.2 | 124.4, 124.3, 124.2 | 0.26-0.49% | 0.16-0.21% |
| BBR | 119.8, 120.2, 119.7 | 120.7, 120.6, 120.5 | 123.7, 123.8, 123.6 | 2.8-3.0% | 2.4-2.7% |

With `max_subflows = 0` the BBR senders cause as many duplicates, so subflows are not their cause.

**Fairness.** A daemon with a 600 Mbit/s uplink served one client at 72 MB/s over 70 ms. When a `0248ade` client
joined, they settled at about 38 and 35 MB/s. Two new clients got about 42 and 29 MB/s in one run, and 31 and 39 in another.

**Simulator.** Two sites of six nodes, 80 ms apart with 0.1% loss: the last node finishes in 72 s, against 334 s without
subflows. `search --workload distant`, seeds 100 to 199: no violation, median efficiency 0.982, worst 0.901.
On seven scenarios without `[tcp]`, three seeds each, subflows change efficiency by -0.013 to +0.017.

## What stays below plain TCP, and why

The aim was 0.90 of the best multi-stream rate. The first two rows reach 0.42 to 0.82. To reach its rate on those paths,
iperf3 retransmits a fifth of its packets. Each of its streams waits only for itself, whereas here every byte waits for the
slowest subflow. At 150 ms the rate fell to a tenth for seconds at a time. Two reactions make such a stall worse:

- 100 to 190 MB were then received in vain, with no duplicate and no failed request. That points to `bodies/trim.rs`, which
  cancels a queue that looks deep at the fallen rate, although the replies are already on their way.
- The controller takes the dip for an excess, closes subflows, and needs 5 to 10 s to regain them. It also does not learn
  that a server has granted only a part of a request.

The run with 208 MB/s had few duplicates; its counts were not kept, so its cause is unknown. Not tried: a decaying maximum of the
rate in the controller, a longer limit in the trimmer, and reading subflows out of order into several bodies, which would remove the
blocking itself. On the lossy path, plain TCP is no faster than the node.

## Steps

Three archives, development builds, 17 to 25 s each, MB/s once the subflows were open. Plain TCP got 338 to 455.

| Subflows for each peer | Added credit | Added silence limit | Rate |
| --- | --- | --- | --- |
| 32 | None | None | 160 |
| 32 | 0.15 s | None | 250 |
| 32 | 0.45 s | None | 140-200, over 40% redundant |
| 32 | 0.45 s | 0.45 s, and a slower rate average | 290 |
| 8 | 0.15 s | None | 360 |
| 8 | 0.45 s | None | 390 |
| 8 | 0.45 s | 0.45 s | 440 |
| 4, 5 | 0.45 s | None | 290, 330 |

The first controller went straight to 32, which was perfect in the simulator and the testbed. On real TCP every subflow was
application-limited, so BBR never left start-up, and together they overflowed the queue: 38% of the bytes were
retransmitted. Only the send buffers cap that burst, so the count starts at 8 and follows the speedup.

The second controller took the main job's start-up for a gain, kept subflows on a full link, and made 5.8% of the bytes
redundant. Now a server grants none while its round trip shows a queue, and peers with small windows wait for a level rate.

## Wrong guesses

- Too many subflows would be harmless.
- Polling every 30 ms made the senders bursty. Polling every 3 ms gained nothing, nor did a low-water mark of 16 MB.
- The scheduler could be left alone because the stream is ordered. It needs the longer credit and the longer silence limit.
