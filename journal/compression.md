# Compression between nodes

A link-bound sync was at 0.98 of the link, so the only gain left was to send fewer bytes.

## Level

`zstd -b` on 12 real blocks (14.7 MB), on one core of a loaded machine:

| Level | Ratio | Compression | Decompression |
| --- | --- | --- | --- |
| -1 | 1.344 | 564 MB/s | 2.5 GB/s |
| 1 | 1.346 | 223 MB/s | 2.2 GB/s |
| 1, in parts of 256 KiB | 1.346 | 200 MB/s | 2.7 GB/s |
| 2 | 1.356 | 193 MB/s | 2.4 GB/s |
| 3 | 1.369 | 122 MB/s | 1.8 GB/s |

The plan was level 1. Level -1 has the same ratio, because what remains after matching is hashes and
signatures. Short windows lose nothing, so pieces are compressed one by one. Single blocks range from
0.55 to 0.86.

## Who decides

| Option | Result |
| --- | --- |
| A feature bit in the handshake | Cannot change when the client becomes CPU-bound. Not built |
| The server compresses below some rate per connection | 34 slow connections can sum to 10 Gbit/s at the client. Not built |
| Each end uses only spare CPU time, and the client switches its acceptance with a message | Chosen. Old nodes skip the message, so it is also the negotiation |

A relay compresses a body itself instead of forwarding the frame that it received. Decoders may differ on
a malformed frame, and a relay that forwarded one could be banned for it.

## Cost where it does not pay

`docs/reference/compression.md` has the runs. On incompressible bodies the times differ by at most 0.2%. At
10 Gbit/s the aim of under 1% is missed:

- On two cores it cost 1.1, 1.8 and 2.1%. Both runs use 98% of the cores, and the run with compression
  used 0.4 to 0.8 more CPU seconds. The likely cause is that an idle node accepts compression for its first
  requests.
- On 32 cores it gained 16% once and lost 11% twice. Both losses had a commit gap of 2.5 s, against at
  most 0.8 s without compression. In shorter runs on a loaded machine, a gap of 3.3 to 3.7 s
  appeared in one of three with compression and in one of three without. Both logs show commits held at
  height 2,000 until 6 s after the start. The losses are probably that hold, but
  runs of 7 s cannot show a cost of 1% either way.

A run long enough to show it, `real_10gbit.toml` with 30,000 blocks on 32 cores at `d2b01b4`, took 19.4, 19.7 and 19.6 s with compression and
24.8, 24.8 and 24.5 s without. Two cores were not measured again.

## Preferring peers that compress

At 1 Gbit/s, fast liars that send valid raw bodies supply 11 to 15% of the bytes, which is part of why the
gain is 1.26 instead of 1.34. Dividing a compressing peer's rank by 8 on a full link did not clearly help:
3 GB ran at 155.4 MB/s without it, and at 154.8 and 157.2 MB/s with it. The congestion controller had about
35 transfers open, so every useful peer got requests whatever its rank. It was dropped. Refusing raw peers
outright would lose their bandwidth when the peers are the limit.

This is also why `real_1gbit.toml` has an efficiency of 0.92 to 0.96: its bound counts every body as compressed. In one run of 3,900 blocks, which took
24.7 s for a bound of 23.2 s, liars sent 436 MB of raw bodies. Compressed, those would have taken 0.9 s less. The other 0.65 s are the start, the end and
corrupt bodies, about as in `random_1gbit.toml`. A remedy would withhold credit from raw peers only while the link stays full. It was not built, because the
coordinator, and with it the test for a full link, sees only uncompressed lengths.

## Raw or compressed storage

Commit `f4e9933` stores each single-body run as a frame, behind `policy.compressed_store`. Its index entry
has a flag, and gives 32 bits of its hash tag to the stored length. `real_10gbit`, 8 GB, with the node's
store and the archives' on one virtual disk, seeds 11 to 13:

| Store | Time (s) | CPU (s) | Disk |
| --- | --- | --- | --- |
| Raw | 12.1, 10.4, 10.3 | 42.7, 39.2, 40.3 | 8.08 GB |
| Compressed | 8.1, 8.0, 8.4 | 54.9, 54.3, 54.6 | 6.01 GB |

The guess was that it would only cost time. With idle cores and the disk as the limit it is 18 to 33%
faster, and it saves 26% of the space. It costs 1.7 CPU seconds per GB, which is a third more on real
Bitcoin blocks, where a two-core node is already CPU-bound. At 1 Gbit/s the link is the limit either way.

Raw storage stays, and the next commit removes the switch. To ship, it would also need a second store
format, which rules out a downgrade; its frame buffers inside the memory budget; a reserve for the head
block of up to twice the largest body; and serving of stored frames, without which an archive decompresses
only to compress again. It is worth finishing if archives' disk space matters more than those.
