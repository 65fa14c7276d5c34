# Figures of earlier releases

[Releases 0.2.0 to 0.4.0](#figures-of-releases-020-to-040) are at the end. Before release 0.3.0, the manual carried the first tables on nine pages, from more than five commits, so no two could be compared.
[manual.md](manual.md) has the decision to move them. The commands are those of their time.

The table of random workloads quotes the *tight* efficiency. By the README's definition, its median is 0.980, and 103 of the
500 are below 0.90. That search had no liars. The compression and `litecoind` scenarios set `confirmation_depth = 6`.

## Hardware and roofline

A VM with 32 AMD EPYC cores, 125 GiB, Linux 6.18, and ext4 on a virtio disk whose rate varies. Node and
peers are separate processes on shaped loopback links. networks.md has real TCP paths.

| Resource | Limit | Time for 2 TB |
| --- | --- | --- |
| 1 Gbit/s link | 125 MB/s | 4.4 h |
| 10 Gbit/s link | 1,250 MB/s | 27 min |
| Disk, direct writes, fastest pass | 4.3-5.2 GB/s | 6-8 min |
| BLAKE3 on bodies in DRAM | 0.19 CPU s per GB | 380 CPU s |

## The main job

`chainsync-testbed run` on `scenarios/main_1gbit.toml` (on tmpfs) and `main_10gbit.toml`, both at once on an idle
machine, with seeds 911 to 913. Commit `54b2efe` alternated with release 0.1.0, each under its own testbed. No run
broke a promise, and the redundant ratio was below 0.0001.

| Link | Build | Efficiency | Latest first commit, s | Longest gap, s | CPU s per GB | Highest RSS, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 Gbit/s | `54b2efe` | 0.992, 0.990, 0.991 | 0.74 | 0.93 | 2.02, 1.64, 1.77 | 359 |
| | 0.1.0 | 0.996, 0.995, 0.994 | 0.98 | 1.01 | 5.35, 2.52, 2.65 | 486 |
| 10 Gbit/s | `54b2efe` | 0.985, 0.985, 0.984 | 0.68 | 0.32 | 0.82, 0.73, 0.83 | 607 |
| | 0.1.0 | 0.985, 0.983, 0.984 | 0.68 | 0.72 | 0.91, 0.94, 0.96 | 812 |

## Random workloads

```sh
chainsync-sim search --seeds 30000..30500
```

The simulator at `7b982d1`, with a bound of about 65 s. simulator.md lists what a seed draws.
No workload broke a promise, and 1 did not finish within the search's timeout of 385 s.

| Figure | Target | Measured on 500 workloads | Result |
| --- | --- | --- | --- |
| Median tight efficiency | ≥ 0.98 | 0.987 | Met |
| Worst | ≥ 0.90 | 31 are below 0.90; the 10th percentile is 0.929, and the 1st is 0.718 | **Missed** |
| Redundant ratio | ≤ 0.05 | 4 are above it, up to 0.088 | **Missed** |

Most misses have a budget near the minimum on a fast, long path, or about a hundred peers of a few kB/s each.
[The journal](congestion.md) has the causes.

## Slow links and distant peers

Processes at `7af3c03`, seeds 11 and 12, in a development build on a heavily loaded machine. No run broke a promise.

| Workload | Efficiency | Longest gap, s | Redundant ratio |
| --- | --- | --- | --- |
| `slow_link_bitcoin` | 0.994, 0.996 | 2.9, 2.7 | 0.000, 0.000 |
| `slow_link_native` | 0.994, 0.995 | 2.2, 1.3 | 0.000, 0.000 |
| `slow_peers` | 0.958, 0.957 | 2.6, 3.2 | 0.000, 0.000 |
| `small_blocks_bitcoin` (bound 16 s) | 0.900, 0.913 | 1.2, 0.7 | 0.000, 0.000 |
| `tiny_then_full_bitcoin` | 0.796, 0.909 | 16.9, 6.1 | 0.161, 0.012 |
| `stale_anchor_bitcoin` | 0.948, 0.954 | 5.4, 4.6 | 0.000, 0.000 |
| `small_budget_bitcoin` | 0.835, 0.823 | 0.6, 0.7 | 0.019, 0.030 |

## Targets

Commit `8d61a8f`, which precedes the current scheduler; default settings, 16 hostile peers of 50, and the worst of seeds 501 to 503. No run
broke a promise. Rows marked † ran three at a time on 16 cores, with simulations on the other 16.
Tests used half of the cores during `restart_at_height`.

| Workload | Target | Measured | Result |
| --- | --- | --- | --- |
| `execution_bound` | Efficiency ≥ 0.97 | 0.992 | Met |
| `execution_rate_changes` | Efficiency ≥ 0.97 | 0.990 | Met |
| `peer_limited` † | Efficiency ≥ 0.92 | 0.919 | **Missed** |
| `peer_limited_honest_only` † | Efficiency ≥ 0.92 | 0.983 | Met |
| `liars_with_top_score` † | Efficiency ≥ 0.93, gap ≤ 2 s | 0.990, 0.96 s | Met |
| `hold_head` † | The same | 0.940, 0.96 s | Met |
| `fastest_peer_dies` † | The same | 0.987, 1.00 s | Met |
| `small_budget` †: 64 MiB | Efficiency ≥ 0.90 | 0.992, 77 MB RSS | Met |
| `one_honest_peer` † among 49 liars | Efficiency ≥ 0.90, first commit ≤ 5 s | 0.980, 2.86 s | Met |
| `unshaped` | ≥ 0.80 of the disk's rate | 0.667, 3.43 GB/s | **Missed** |
| `unshaped` | ≤ 0.5 CPU s per GB | 0.62 | **Missed** |
| `two_cores` | Fills 10 Gbit/s | Efficiency 0.975 | Met |
| `headers_min_work`: 2,000,000 headers | First commit ≤ 8 s | 4.66 s | Met |
| `headers_checkpoint_list` | First commit ≤ 2 s | 1.41 s | Met |
| `empty_blocks`: 2,000,000 blocks | ≥ 200,000 blocks/s | 429,000 | Met |
| `restart_at_height` 1,900,000 | Next commit ≤ 2 s | 0.31 s | Met |

`execution_bound` ran twice. The table has the runs on an idle machine; while fault scenarios ran beside
it, the three seeds had 0.994, 0.956 and 0.992.

In `headers_min_work`, a fork liar that is still delivering its 200,000 mined headers can hold commits at
its fork height. The longest such gap was 7.0 s.

### Missed targets

- **Share of the disk** (0.667, 0.787, 0.750). The node writes 3.35 to 3.44 GB/s, and the bound varies. The
  disk reaches it only with a deep queue: `fio` sustains 5.3 GB/s with 32 writes in flight, and 3.2 with one.
  A commit is in progress for 65% of the time and then allows one write. A deeper queue slows the commits,
  so that more bodies are read back. [The journal](store-writes.md) has 14 variants that gained nothing.
- **CPU time, unshaped** (0.56, 0.62, 0.62). BLAKE3 is 37% of the samples, the socket copy 24%, the executor's
  digest 7%, the writers 7% and the coordinator 6%. [The journal](cpu-cost.md) has the profile.
- **`peer_limited`** (0.927, 0.919, 0.929). The bound is 500 MB/s, because it
  counts the liars that serve valid bodies. Two of them hold only the first quarter of the chain, and
  the others can run only `staging_quota` ahead of them. That caps efficiency at about 0.94. On about one
  simulated seed in six the `bad-header` peer is banned, and efficiency is 0.81. `peer_limited_honest_only`
  has the same honest peers and liars that serve no valid body.

### Runs that share the disk

The disk is a shared limit that the bound does not count. Six `link_1gbit` runs at once reached only
0.86, two execution-bound runs at once gave `execution_rate_changes` 0.86 to 0.92, and three gave
`execution_bound` 0.85 to 0.96. The command therefore runs execution-bound workloads alone. Keep
`--jobs` at 3 or less.

## Under attack

![Committed height and memory over time](under-attack.png)

Left: the 16 fastest peers turn hostile after 20 s, with a 2 GB budget. Right: the main job with a
64 MiB budget. Both are from the table above. To draw it:

```sh
tools/plot_report.py target/benchmark/{liars_with_top_score,small_budget}.default.501/report.json \
    --output journal/under-attack.png
```

## Scale

`scenarios/main_full_scale.toml` puts 2,000,000 blocks and 2 TB through a pruned store. One run at `8d61a8f`, seed 501,
on an otherwise idle machine:

| Figure | Target | Measured |
| --- | --- | --- |
| Time | | 513 s, 3.90 GB/s |
| Share of the disk's 5.21 GB/s | ≥ 0.80 | 0.750, **missed**, as in `unshaped` |
| Rate of the last tenth over the first | ≥ 0.95 | 1.27 |
| First commit, longest gap | | 1.41 s, 0.20 s |
| CPU time, disk use | | 0.56 s per GB, 12.9 GB |

Ten times the size (`--filter ten_times`), one run each on seed 501:

| Workload | Time, s | CPU s | Peak RSS, MB | Disk, GB | First commit, s |
| --- | --- | --- | --- | --- | --- |
| 2,000,000 near-empty blocks | 4.7 | 10.0 | 313 | 1.8 | 1.5 |
| 20,000,000 near-empty blocks | 24.0 | 71.2 | 412 | 18.6 | 8.5 |
| 50 peers at 1 Gbit/s † | 79.3 | 29.6 | 467 | 10 | 1.4 |
| 500 peers at 1 Gbit/s | 80.0 | 34.8 | 543 | 10 | 0.8 |

store.md has the archive's start-up and lookup times.

## Trade-offs

Three runs of each, on the workload where the choice matters most.

| Default | Alternative | Default's result | Alternative's result | Details |
| --- | --- | --- | --- | --- |
| Staging on disk | `memory_window` | Efficiency 0.93-0.95 | 0.88-0.92, 15% less CPU time | [staging](staging.md) |
| Duplicate requests | `timeouts_only` | Gap 2.6-3.6 s (12 runs on one disk) | 44-68 s, unfinished | [scheduler](scheduler.md) |
| Sliding window | `low_water_refill` | Efficiency 0.97-0.98 | 0.81-0.83 | [scheduler](scheduler.md) |
| Direct writes | `buffered_writes` | 3.3-3.8 GB/s | 2.5-2.7 GB/s, 1.6 times the CPU time | [store writes](store-writes.md) |

## Other paths

At `b20da9f`. Figures with a range are three runs, the others one.

| Path | 1 MB bodies | 2,000,000 bodies of 256 bytes | Command |
| --- | --- | --- | --- |
| `verify` | 2.0-2.3 GB/s | 0.63 s | `cargo bench -p chainsync --bench operations` |
| `anchor export` | < 1 ms | 2 ms | The same |
| `/blocks`, 1 client | 0.85-1.0 GB/s | 3,300/s | The same |
| `/blocks`, 8 clients | 2.1 GB/s | 14,800/s | The same |
| Store to a socket executor | 2.5-3.0 GB/s | 708,000/s | The same |
| Serving from disk to six nodes, on two cores | 2.8 GB/s, 0.53 CPU s per GB | | `tools/serving_benchmark.py --blocks 8000`, one run |
| Generator | 41 GB/s on 32 cores | 8.0 s, serial | `chainsync-testbed generate` |

## Compression

```sh
CHAINSYNC_BITCOIN_DATA=<directory> chainsync-testbed run scenarios/compression/real_1gbit.toml --work-dir /dev/shm
```

The honest peers are real chainsync archives. Bodies of 1 MB are filled from the transactions of 12
mainnet blocks in `<directory>/stale_blocks`, none twice in one body; those are from
[bitcoin-data/stale-blocks](https://github.com/bitcoin-data/stale-blocks). For "off", add
`config = { compression = false }` to `[node]`. Seeds 11 to 13, on a 32-core AMD EPYC VM that also ran all
peers; the first three rows ran at the same time.

| Scenario | On (s) | Off (s) | Committed bytes over the link rate |
| --- | --- | --- | --- |
| `real_1gbit`: 34 archives and 16 liars | 38.1, 37.9, 38.1 | 48.6, 48.6, 48.5 | 1.26, 1.26, 1.26 |
| `real_fleet`: the slowest of 20 nodes at 100 Mbit/s, no liars | 50.1, 49.5, 50.1 | | 1.27, 1.28, 1.27 |
| `random_1gbit`: incompressible | 24.7, 24.6, 24.6 | 24.7, 24.6, 24.6 | 0.97 |
| `real_10gbit` | 5.8, 7.7, 7.7 | 6.9, 6.9, 6.9 | 1.10, 0.83, 0.83 |
| The same with `cores = 2` | 22.3, 21.7, 21.8 | 22.0, 21.3, 21.4 | 0.29 |

The two slow runs at 10 Gbit/s each had one commit gap of 2.5 s. The hold on commits causes such
gaps at the start of a sync, with or without compression.

## Verification speed

```sh
CHAINSYNC_BITCOIN_DATA=<directory> cargo bench -p chainsync-bitcoin -- --include-ignored
```

Medians on a shared 32-core AMD EPYC VM with SHA extensions, on one thread unless stated:

| Step | Result |
| --- | --- |
| Verify mainnet block 481,815 (no witnesses) | 690 MB/s |
| Verify mainnet block 481,829 (witnesses) | 540 MB/s |
| Verify a generated 1 MB block | 1.5 GB/s, the speed of SHA-256 |
| Execute either mainnet block | 7 GB/s |
| Check a header, SHA-256 | 0.3 µs |
| Check a header, scrypt | 390 µs |
| Check 2,000 scrypt headers on all cores, from 1 or 50 peers at once | 0.1 s |

A generated regtest block is one coinbase with a large unspendable output, which is the cheapest kind
to verify. Real blocks cost 2 to 3 times as much per byte.

## Comparison with litecoind

```sh
chainsync-testbed compare scenarios/litecoin/*.toml --jobs 3 --work-dir /dev/shm --report rows.json
```

This times three clients on the same peers and 6,000 blocks of 1 MB, with seeds 1 to 3, and takes
about half an hour. `--clients` and `--seeds` select a part. `litecoind` is timed to its own tip,
with `-blocksonly`, `-dbcache=4096`, `-assumevalid`, preallocated block files, no consistency checks
and, when alone, `-minimumchainwork`. A run ends after 285 s.

| Scenario | Peers |
| --- | --- |
| `unshaped` | 50 honest, without limits |
| `skewed` | 50 honest, Zipf 1.0, 1 Gbit/s in total, 20 to 150 ms |
| `hostile` | 34 such peers and 16 hostile ones, on a downlink of 1 Gbit/s |
| `one_honest_peer` | One honest at 200 Mbit/s and the same 16, on that downlink. Most valid blocks come from the hostile ones |

Measured against `litecoind` 0.21.2.1 on a 32-core AMD EPYC VM, with data on tmpfs and seeds 11 to 13. The
speedup is the sidecar's goodput over that of `litecoind` alone.

| Scenario | Client | Time (s) | Goodput (MB/s) | Longest gap (s) | Speedup |
| --- | --- | --- | --- | --- | --- |
| `unshaped` | `litecoind` | 21.4, 26.5, 25.6 | 280, 227, 235 | 0.2, 0.2, 0.2 | |
| | With sidecar | 18.3, 20.0, 19.6 | 328, 300, 305 | 0.5, 0.5, 0.7 | 1.2, 1.3, 1.3 |
| `skewed` | `litecoind` | 181, 184, 185 | 33, 33, 32 | 1.8, 1.8, 1.8 | |
| | With sidecar | 50.4, 50.3, 50.4 | 119, 119, 119 | 0.4, 0.5, 0.3 | 3.6, 3.7, 3.7 |
| `hostile` | `litecoind` | Timeout, timeout, 149 | 20, 18, 40 | 29, 111, 12 | |
| | With sidecar | 49.5, 49.7, 49.9 | 121, 121, 120 | 0.3, 0.5, 0.6 | 6.0, 6.9, 3.0 |

- On `unshaped`, `litecoind` itself is the limit. On the others the sidecar is within 5% of the link.
- Each block is one coinbase, so `litecoind` has less to validate than on a real chain.
- The gap excludes the wait for the first block.

## Scenarios on the Bitcoin protocol

`chainsync-testbed run SCENARIO --protocol bitcoin` runs any scenario on this protocol. With
`litecoin`, generating each header takes about 1 ms, so avoid scenarios with very many. Of the main
jobs, only `main_1gbit.toml` was run this way. Two scenarios ask for what the protocol cannot do:

| Scenario | Result |
| --- | --- |
| `starvation.toml` | Keeps every promise, but reaches an efficiency of 0.797 on a loaded machine, where it asserts 0.8. Its 600,000 headers take 300 round trips in series |
| `pruned_and_lagging_peers.toml` | Stalls, because a pruned peer can advertise only its last 288 blocks, so nobody offers the middle of the chain. The short form has overlapping ranges and passes |

## Socket executor

Throughput to `acknowledge.py`, three runs each, on a 32-core AMD EPYC VM that was heavily loaded by
other jobs. The last three rows come from `cargo bench -p chainsync --bench operations`.

| Source of the blocks | Rate |
| --- | --- |
| Four unshaped testbed peers, 3 GB, a whole `run --exit-at-tip` | 1.8-2.1 GB/s |
| The store on disk, 1 MB bodies | 0.3, 1.7 and 2.4 GB/s |
| The store on tmpfs, 1 MB bodies | 1.8-2.7 GB/s |
| The store on disk, 2,000,000 bodies of 256 bytes | 450,000-720,000 blocks/s |

## Store

Measured on a shared 32-core AMD EPYC VM with ext4 on a virtio disk, whose rate varies by 30% between runs. Ranges are
over three runs. Each row gives the arguments of `cargo run --release -p chainsync-store --example store_bench --`.

| Arguments | Rate | CPU s/GB | Median commit |
| --- | --- | --- | --- |
| `disk` (no store, no commits) | 2.7-3.4 GB/s | | |
| `write --thread-count 2` (1 MB bodies, 100 commits/s) | 2.2-3.0 GB/s | 0.14-0.15 | 4-5 ms |
| `write` (4 threads) | 2.1-2.6 GB/s | 0.17-0.19 | 5-6 ms |
| `write --retain-blocks 500` | 2.6-3.1 GB/s | 0.13-0.17 | 4-5 ms |
| `write --buffered` | 2.2-2.7 GB/s | 0.57-0.70 | 7-9 ms |
| `write --body-length 100 --blocks-per-run 1000 --run-count 2000` | 3.8-4.7 million blocks/s | | 9-51 ms |
| `write --body-length 100 --blocks-per-run 16 --run-count 30000` | 340,000-450,000 blocks/s | | 2-3 ms |
| `headers`: append to a spool | 0.6-1.4 GB/s | | |
| `headers`: append to the main log | 1.6-1.7 GB/s | | |

`headers`, `write`, `write --buffered` and the runs of 1,000 blocks also finish under a memory cgroup limit of 32 MiB.

`scale` grows an archive with small bodies and the segment count of 1 MB bodies. Medians of two runs:

| Blocks | 20,000 | 200,000 | 2,000,000 |
| --- | --- | --- | --- |
| Segments | 313 | 3,126 | 31,251 |
| Open | 0.7-0.9 ms | 0.7-0.9 ms | 0.8-1.5 ms |
| Random header | 2 µs | 2 µs | 2-3 µs |
| Random body | 77-96 µs | 75-97 µs | 146-243 µs |
| Height of a hash, with a hint | 5 µs | 5-8 µs | 8-10 µs |
| Heights of 32 unknown hashes (full scan) | 0.02 ms | 0.3 ms | 2.5 ms |
| Open files of the process | 28 | 28 | 28 |

A lookup by hash without a useful hint is the one operation whose time grows with the chain; its memory does not.
The server therefore lets the scans for one client cover 8,000,000 heights a second, and delays its requests beyond that.

## Shaping

Measured with `cargo bench -p chainsync-testbed --bench peers` on a 32-core AMD EPYC VM, with 1 MB
bodies. One run of 4 s for each row, while other jobs oversubscribed the machine several times.

| Case | Peers | MB/s | Error | Share per peer | CPU s per GB |
| --- | --- | --- | --- | --- | --- |
| Unshaped | 1 | 2,037 | | | 0.29 |
| Unshaped, Bitcoin | 1 | 2,391 | | | 0.25 |
| Unshaped | 50 | 11,829 | | | 0.36 |
| Bandwidth 100 kB/s | 1 | 0.1 | -0.12% | | 112 |
| Bandwidth 1 Gbit/s | 1 | 125.0 | +0.01% | | 0.84 |
| Bandwidth 10 Gbit/s | 1 | 1,249 | -0.05% | | 0.28 |
| Bandwidth 20 Mbit/s each | 50 | 125.0 | -0.01% | 1.00 | 5.2 |
| Bandwidth 480 Mbit/s each | 50 | 2,999 | -0.04% | 1.00 | 0.80 |
| Downlink 1 Gbit/s | 50 | 125.0 | +0.01% | 0.99 to 1.01 | 2.1 |
| Downlink 10 Gbit/s | 50 | 1,250 | -0.01% | 0.99 to 1.01 | 0.57 |
| Relay, 1 Gbit/s | 1 | 125.0 | +0.01% | | 1.1 |
| Relay, 10 Gbit/s | 10 | 1,249 | -0.05% | 0.93 to 1.05 | 1.1 |

The mean round trip is 0.3 to 0.4 ms above the setting. 500 idle peers take 0.11 cores and 300 MiB.
`generate` takes 0.35 CPU s per GB of native bodies, in parallel, and 6 µs per header, serially.

## Simulator sweeps

`chaos` at `401cfbd`, on seeds from 3,000,000 that had not been run before. A seed ends at its first broken rule.

| Profile | Seeds | Forged commits | `Progress` failures | `Status` failures |
| --- | --- | --- | --- | --- |
| `quarter-rate` | 100,000 | 0 | 1 | 1 |
| `third-rate` | 100,000 | 0 | 0 | 2 |
| `signers` | 100,000 | 0 | 18 | 136 |
| `mixed` | 40,000 | 0 | 1 | 0 |
| `forks` | 40,000 | 4, where only the hold protects | 0 | 0 |

As a control, `half-rate` forged a commit in 73 of 3,875 seeds at `dfb2e45`. [The journal](forgers.md) lists failing seeds.

## Audit

One run of each, with a dev build of `54b2efe` on loaded AMD EPYC VMs.

| Run | Passed | Failed |
| --- | --- | --- |
| `run_local.py --sweep --fleet --seed 71`: 334 faults | 60 of 60 nodes; longest commit gap 11.3 s, highest RSS 84 MB | |
| `--race --runs 2 --seed 700` | 20 of 20; longest gap 29.5 s, outages included | |
| `run_local.py --blocks 1500`, at `401cfbd` | 5 of 5; longest gap 11.3 s | |
| `run_scripted.py --seed 72` | 43 of 45 | `lost_segments`, since fixed. `bitcoin_slow_fleet_clock`: two members were `synced` 3 days behind |
| Power cuts: two signed fleets of five and five single nodes, on five hosts; 105 cuts, 66 under load | 13 of 15 nodes. None lost or forged a commit; longest gap 24.8 s | `disk_use`: two pruned members were 2% above the limit |

At `401cfbd`, 100 forgery trials of each case on each protocol all passed, on 8-core VMs with `--jobs 6`.
With `--node-binary` set to release 0.1.0, 181 of 240 trials
committed a forged block.

## Mainnet replay

Replayed through the work rule, mainnet's timestamps and difficulties from 2011 to March 2026 gave commits that trail the tip by a
median of 288 blocks and at most 415.

## Figures of releases 0.2.0 to 0.4.0

These were in the manual until release 0.5.0. They are from `5d97a8d` on a VM with 32 AMD EPYC cores, unless they name another commit or machine.

### The main job beside 0.2.0

| Link | Efficiency | MB/s | First commit, s | Gap, s | CPU s/GB | RSS, MB | 0.2.0: efficiency | CPU s/GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 Gbit/s | 0.995, 0.995, 0.995 | 124 | 0.9 | 3.0 | 1.25 | 375 | 0.990, 0.989, 0.991 | 1.41 |
| 10 Gbit/s | 0.992, 0.992, 0.990 | 1,238 | 0.6 | 0.6 | 0.95 | 931 | 0.986, 0.985, 0.985 | 0.85 |
| 25 Gbit/s | 0.930, 0.935, 0.724 | 2,261 | 0.8 | 0.6 | 1.23 | 1,983 | 0.974, 0.983, 0.979 | 0.79 |

25 Gbit/s is close to the disk's rate, and there `5d97a8d` is slower than 0.2.0. The likely cause is that the budget fills, and the executor reads bodies back.
In the simulator, `max_subflows = 0` avoids that. At 1 Gbit/s, the baseline `6890e25` reaches 0.980, 0.987 and 0.989 with 3.8 CPU s/GB.

The whole job, 2,000,000 blocks from peers with 60 Gbit/s in all, took 851 s in one run, at 2.35 GB/s. That is 0.85 of the disk's rate as measured
for that run. Its longest gap was 0.4 s and its peak RSS 1.6 GB. The last tenth ran at 0.94 of the rate of the first, which misses the scenario's 0.95.

```sh
tools/benchmark.py scenarios/performance/full_scale.toml --seeds 7001
```

### Peers that waste the link

In each workload, 16 of 50 peers use one strategy to take as much of the link as they can. The first line of each file
describes it. The link has 100 Mbit/s unless the name says otherwise, or 1 Gbit/s in `posing_members` and `pulse`, and the stores are on tmpfs.

```sh
TMPDIR=/dev/shm tools/benchmark.py scenarios/waste/*.toml --seeds 7001 7002 7003 --jobs 15
```

| Workload | Efficiency | First commit, s | Gap, s |
| --- | --- | --- | --- |
| `announce_100mbit` | 0.986, 0.986, 0.981 | 4.8 | 0.7 |
| `announce_1gbit` | 0.987, 0.986, 0.985 | 4.8 | 0.9 |
| `break_off_bitcoin` | 0.978, 0.976, 0.976 | 1.9 | 4.7 |
| `break_off_native` | 0.980, 0.983, 0.966 | 0.9 | 4.9 |
| `break_off_stall` | 0.974, 0.977, 0.972 | 2.3 | 5.6 |
| `flood_bitcoin_100mbit` | 0.988, 0.984, 0.979 | 8.5 | 1.8 |
| `flood_bitcoin_1gbit` | 0.990, 0.989, 0.985 | 4.7 | 0.5 |
| `header_forgers` | 0.947, 0.946, 0.946 | 10.0 | 3.4 |
| `late_reply` | 0.993, 0.995, 0.993 | 2.0 | 2.2 |
| `posing_members` | 0.996, 0.993, 0.994 | 0.5 | 1.9 |
| `pulse` | 0.993, 0.990, 0.991 | 0.5 | 1.9 |
| `repeat_headers_bitcoin` | 0.984, 0.983, 0.982 | 0.6 | 0.7 |
| `repeat_headers_native` | 0.978, 0.981, 0.984 | 1.3 | 1.1 |
| `slow_pieces` | 0.985, 0.985, 0.961 | 6.6 | 1.9 |
| `spam` | 0.987, 0.984, 0.979 | 4.8 | 0.9 |

### Compressed syncs

Real Bitcoin blocks shrink to between 0.69 and 0.85 of their size, depending on their age. These are the 1,687 blocks of
[bitcoin-data/stale-blocks](https://github.com/bitcoin-data/stale-blocks) at `046863b`, weighted by size; together they shrink to 0.765.

| Heights from | 100,000 | 200,000 | 300,000 | 400,000 | 500,000 | 600,000 | 700,000 | 800,000 | 900,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Compressed over raw | 0.73 | 0.79 | 0.78 | 0.81 | 0.82 | 0.85 | 0.75 | 0.69 | 0.69 |

```sh
for digit in {1..9}; do files=(blocks/$digit?????-*.bin); echo "$(zstd --fast=1 -c "${files[@]}" | wc -c) / $(cat "${files[@]}" | wc -c)"; done
```

The sync below takes the transactions of [12 of those blocks](../docs/contributing/testing.md#recorded-data), which shrink to 0.744, so a
whole chain gains a little less. The honest peers are 34 chainsync archives, beside 16 hostile peers, on a 1 Gbit/s link of
125 MB/s. The bound counts compressed bytes, and `MB/s` counts committed ones. `random_1gbit` has incompressible bodies. Both set
`confirmation_depth = 6`, not the default of 100.

```sh
CHAINSYNC_BITCOIN_DATA=DIRECTORY tools/benchmark.py scenarios/compression/{real,random}_1gbit.toml --seeds 7001 7002 7003 --jobs 3
```

| Workload | Time, s | Efficiency | MB/s | CPU s/GB |
| --- | --- | --- | --- | --- |
| `real_1gbit`, one run at a time | 37.6, 37.5, 37.7 | 0.945, 0.948, 0.946 | 159 | 4.6 |
| `random_1gbit` | 24.7, 24.4, 24.4 | 0.971, 0.980, 0.983 | 121 | 2.3 |

### Flushes of litecoind

`tools/flush_benchmark.py` measures [`full_node.flush_interval`](../docs/reference/full-node.md#flushes) on 1,500 regtest blocks that leave 2.9 million coins,
with `-dbcache=4096` on ext4. It ran at `5b27480` on a loaded 32-core VM. The CPU time includes the sidecar's.

| Interval | Time, s | CPU, s | One flush, s |
| --- | --- | --- | --- |
| 5 s, the default | 173, 153, 194 | 214, 190, 237 | 0.5 to 1.4 |
| 15 s | 168, 163, 189 | 193, 187, 217 | 1.2 to 2.9 |
| 1 h | 131, 127, 140 | 143, 136, 147 | None is due |

### Random workloads with liars

Each seed draws one node on 100 Mbit/s to 25 Gbit/s, with 3 to 50 honest peers and half as many hostile ones, on either
protocol; the [simulator](../docs/contributing/simulator.md#search) has the details. Each chain has a bound of about 65 s, so a
second of start-up costs 0.015. Simulated runs leave out CPU time, and are more favorable than processes.

```sh
target/release/chainsync-sim search --workload operator --seeds 24051000..24052000
TMPDIR=/dev/shm target/release/chainsync-sim search --workload operator --seeds 24053000..24053060 --processes --max-downlink 3Gbit/s --threads 7
```

| Workloads | Median | Three worst |
| --- | --- | --- |
| 1,000 simulated | 0.994 | 0.724, 0.888, 0.943. The first two have links close to the disk's rate |
| 60 on processes | 0.992 | 0.963, 0.975, 0.977 |

### Long paths

These run on separate machines over real TCP, so no single command reproduces them:
[`tools/multi_host.py`](../docs/contributing/testbed.md#on-your-own-hosts) has the steps, and its `report` prints the
figures. A path is compared with the goodput of plain TCP between the same hosts (`measure-tcp`, or `measure-mesh` in a fleet).
In a fleet, each node has the bound that it would have alone. The machines are VMs joined by tunnels that use their cores, and
speeds vary between runs.

| Path, at `adf62f1` | MB/s | Release 0.2.0 | Plain TCP, several streams |
| --- | --- | --- | --- |
| Three archives at 70 ms | 328, 451, 323 | 115, 119, 118 | 404, 468, 446 |
| One archive at 150 ms | 192, 189, 196 | 19, 17, 17 | 201, 213, 217 |
| The main job at 80 ms, 0.1% loss, CUBIC | 99, 100, 99 | 33, 34, 33 | 105, 103, 103 |
| The main job at 80 ms, BBR, after the first commit | 123.5, 123.4, 122.8 | 117.3, 117.6, 117.6 | 124.1, 123.9, 123.9 |
| The same with CUBIC, at `93ace00` | 124.5, 124.4, 124.1 | 123.4, 123.6, 123.8 | 124.2, 124.1, 124.3 |

Those runs were sampled through `/status`, so they check less than the testbed does.

On one machine, this approximates long and lossy paths by limiting the window of each connection:

```sh
tools/benchmark.py scenarios/performance/{distant_archives,one_distant_archive,main_lossy}.toml --seeds 7001 7002 7003 --jobs 3
```

### Fleets on separate machines

`scenarios/fleet/sites_99.toml` and `sites_300.toml` have three sites on links of 300 Mbit/s, with half of the nodes pruned and a third of all addresses hostile. The
machines have two cores, and three are signers. The goal is 1.10.

| Fleet | Bound, s | 95th percentile, over the bound | Start-up, s | Steady rate, of the link | Copies into a site | Longest gap, s |
| --- | --- | --- | --- | --- | --- | --- |
| 99 machines, two runs | 68 | 1.17, 1.17 | 5.9, 7.5 | 0.89, 0.90 | 1.09 | 5.1 |
| Release 0.4.0 on those machines, one run | 68 | 1.16 | 6.0 | 0.92 | 1.11 | 4.0 |
| 99 machines, with 10 power cuts and all archives stopped for 15 s; one run | 68 | 1.23 | 6.1 | 0.84 | 1.12 | 8.1 |
| 99 simulated nodes, seeds 301 to 303 | 65 | 1.105, 1.093, 1.111 | | | 1.23 | 5.5 |
| 300 simulated nodes, seed 301; the archives sent 2.3 copies | 153 | 1.091 | 6.5 | 0.96 | 1.18 | 9.2 |
| 300 machines at `4d5595b`, before the overlay; three runs | 157 | 1.17 to 1.18 | 6.9 to 7.5 | 0.87 | 1.20 to 1.24 | 5.4 |

With 30 power cuts, a lost archive and one site cut off for 45 s, the slowest of those 300 machines took 254 s in that site and 187 s elsewhere. On 30
machines without liars, the 95th percentile was 71.5 s for a bound of 63.9 s, and that of libtorrent 91.7 s (`tools/torrent_baseline.py`, one run each).

## Timing release 0.5.0

The rows of the manual replace these, which are from earlier commits of the same release.

| Work | Earlier | Why it changed |
| --- | --- | --- |
| The main job at 10 Gbit/s | 0.891, 0.968, 0.907 | Those runs shared one disk with others |
| `signed_payments` on 32 cores | 0.790, 0.812, 0.825 at `b3447c1d`; 0.825, 0.840, 0.885 at `fd689d24`; 0.751, 0.787, 0.815 at `db9b044d` | [Batches by sender](ledger.md#batches-by-sender). The last three alternated with the manual's runs. The first two sets differ mostly in the sampled limit |
| The same on 16, 8 and 4 cores | 0.851, 0.923; 0.859, 0.866; 0.851, 0.861, 0.973 | Not measured again |
| `long_chain_200b` | 1,054,000 blocks a second, in one run | Three fresh seeds gave 758,000 to 958,000, each with a commit gap of 2.2 to 4.4 s. The gaps were not traced |

Three pairs on a disk suggested that 0.5.0 is slower than 0.4.0 at 10 Gbit/s: it lost each. Five pairs on tmpfs showed no difference, so the disk or the host is the likely cause; that was not traced.
The worst run of 0.5.0 there, 0.962, and the worst of 0.4.0 at 25 Gbit/s on tmpfs, 0.812, coincided with waits for the host's CPUs.
At 25 Gbit/s on the disk, both releases slowed from pair to pair alike. In one such run, the pruned store of 0.4.0 exceeded its disk bound by 0.4%.
