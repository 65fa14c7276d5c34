# `verify`, `anchor export`, `/blocks` and input files

**Problem.** Nobody waits for these paths during a sync, so they could be far from the disk's limit
unnoticed. `benches/operations.rs` times them; `fio` (random direct reads) ran just before each round.
The machine (32 cores) had a load average of 120 to 340, so only ratios within a round mean much.

| Path | Three rounds | Limit in those rounds |
| --- | --- | --- |
| `verify`, 3 GB on disk | 1.47, 1.62, 1.51 GB/s | 1.49, 1.55, 2.58 GB/s (16 × 2 MiB) |
| `verify`, tmpfs | 5.8, 8.6, 8.4 GB/s | |
| `verify`, 200,000 and 2,000,000 small blocks | 0.15 s and 1.0-1.2 s | Linear |
| `anchor export`, 2,000,000 blocks | 2, 4, 3 ms | One read per checkpoint |
| `/blocks`, 1 client, disk | 275, 607, 538 MB/s | 602, 204, 380 MB/s (1 × 1 MiB) |
| `/blocks`, 8 clients, tmpfs | 2.17, 2.24, 1.96 GB/s | `verify` reads and hashes the same bytes four times as fast |

The last row was the worst gap: the API ran on one thread, which copied every body to its socket.
Alternating runs gave 2.06, 2.21, 2.24 GB/s with one thread and 3.30, 6.08, 5.84 GB/s with four. One
client is unchanged at 0.8 to 0.9 GB/s, because it reads, verifies and sends in series.

Wrong guess: a first run showed `/blocks` five times slower on 2,000,000 blocks than on 200,000
(1,880 against 9,886 requests/s), which looked like a lookup that grows with the store. In the last
round the two were 8,387 and 7,642. It was the disk's other load.

`verify` has one sequential scan that feeds workers, rather than a height range per thread. Ranges
would each re-read 2,016 ancestors on Bitcoin, and would scatter the reads. Ranges were not built.

## Input files

About 25 re-saved variants each of a config, an anchor, a chain spec and a scenario found one silent
misreading: a spec `name` in decomposed Unicode gave another genesis hash. Names are now ASCII;
normalizing them would have put Unicode tables into consensus. Two rejections did not name their cause
(a no-break space, a quoted number) and now do.

A second Ctrl-C used to abort a shutdown. A wrapper that forwards the signal delivers one Ctrl-C twice,
so the shutdown now ignores signals and has a 20 s timeout instead.

A second pass, over 90 variants of a config with the fleet and sidecar keys, an anchor with signers, a
signing key and a scenario, found no misreading. Trying spaces around each new value found that
`native_listen_address` refused them and `localhost`, unlike the other two local addresses.

## The systemd unit

It was run on Debian 12 with systemd 252: start, sync, restart after `SIGKILL`, reload with a valid and an
invalid config, and stop. `systemd-analyze security` rates its exposure 1.2.
