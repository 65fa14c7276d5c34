# Audit runs

## Release 0.3.0

A model that wrote none of the node ran the [audit](../docs/contributing/audit.md) with real power cuts, and fuzzed the parsers.

### Findings

| Seen | Cause | Fix |
| --- | --- | --- |
| After power cuts, all five nodes of a signed fleet had a gap of 31 to 36 s of uptime | `hold.json` was renamed without a sync, so each cut emptied it and renewed a dripping liar's hold. Kills keep the page cache, and never showed it. I first reported it as a cosmetic warning | 5adbb83. With 14 cuts 8 s apart, the longest gap on 7 nodes was 14.2 s |
| `lost_segments` failed 5 of 5: the scan paused for 8 s or more for every 1,024 repaired blocks, with an idle link | Repairs were confirmed by a poll whose interval was ten times its own duration | 3a4982d. The case takes 11 s |
| `signed_height` was 0 in the first samples after a restart, below the committed height | The API answered before the stored signatures were located | ac0ff5f |
| If every subflow goes silent after 1 MB, the node stalled for about 16 s in every 21 s, without end | The backoff for subflows ended with the connection | 2b72052. It is kept by address, and doubles |
| After a cut, a sidecar's full node advanced 1.8 blocks a second, and its commit gap was 73 s | `litecoind` connects while it replays the blocks on its own disk. An `inv` makes it request 16 blocks, it drops the replies, and it requests no more. Only the `submitblock` probe fed it. Restoring an older `chainstate` reproduces this, 3 of 3. I had seen the same crawl in the first run, and took it for a late reconnect | 3eb10a4 renews the connection |
| In one of 209,000 reads, the lowest retained body was pruned while `/status` still named it | Pruning follows the durable commit, which `/status` showed 14 ms later | None. The `durability` rule still reports it |

### Faults of the audit itself

| Fault | Change |
| --- | --- |
| No fleet had the fleet key, so none entered fleet mode, and a ban of a member went unnoticed | All but one have it. The rules `membership` and `signed_commits` are new |
| `native_only_liars` had no stall: the liar with a future header served the honest chain | It starts with the honest peers, 50 s late. A wait that ends in a commit may take 30 s, since a hold does |
| `unsigned_fork` failed 1 of 5. The relay sent each signature once, and the node dropped one whose header it lacked | The relay repeats them every 5 s, as the protocol requires |
| `bitcoin_stolen_key_fork` failed in its first sample: one synced signer and the thief are a quorum, whose tip is their fork point | The case first waits up to 3 s for both honest heartbeats |
| `native_stolen_key_honest` failed once. On an idle machine it then passed 40 of 40 runs. With 16 runs on 4 cores, 2 of 99 failed in their first sample: a follower had heard both honest signers, but lacked the headers of one's first synced tip, and had the thief's tip for 0.2 to 0.4 s longer. The 65 other failures of those runs came from the overload; in those that were read, commits were seconds late | The same 3 s must also bring the headers of those tips. The first failure left no record, so its cause is inferred |
| `stale_anchor_long_fork` failed once with `chain is missing`. It rewrites the config right after a start, and the new process can read the truncated file | The harness replaces the file by a rename |
| `removed_key` expected an unready follower, and failed on 4d5595b. Two keys with fresh tips make their fork point the quorum tip | It accepts `synced` only there, and also pins the commit limit and the offered tip |
| In the first run with cuts, the signed fleet had gaps of 85 to 95 s | The workload was impossible: 4 MB bodies from peers of 300 kB/s need 13 s, and cuts came every 10 s. Those peers now send 1.2 MB/s |
| In that run the sidecars had gaps of up to 304 s | `litecoind` does not sync `settings.json`, and would not start after a cut. It now runs with `-nosettings` |

The two `*_switch` cases passed 20 of 20 runs on 0248ade, so they do not show that release's fault. `ci/switching_liar.toml` does, in 3 of 3.

### Controls

Each rule fires on a defective record in the unit tests. On processes, a node whose sync calls were no-ops broke `height_order`,
`durability` and `progress` in every run with cuts. 0248ade committed a forged block in all four `slow_clock_*` cases and in `rising_difficulty`.

### The run on 4d5595b

Nineteen nodes ran on AMD EPYC VMs of one core, or two with `litecoind`, on ext4. All lost power together 15 times, about 13 s apart,
and 162 of the 285 cuts followed a commit within a second. Between cuts there were 136 kills, 49 SIGTERMs, 43 pauses, 39 kills of
an engine or full node and 3 wipes of a full node. The record has 276,000 status samples and 209,000 blocks. Peak RSS was 85 MB, on a
64 MiB budget. No height decreased, and no forged block was committed or served.

| Nodes | Chain | Longest commit gap | Rules broken |
| --- | --- | --- | --- |
| An archive and a pruned node on each protocol | 20,000 blocks of 100 kB | 5.6 s | None |
| Three signers and two followers, with the fleet key | Native, 5,000 of 500 kB | 17.8 s | None |
| Three members without signers | Bitcoin, 20,000 of 100 kB | 9.2 s | `durability` once, as above |
| An archive 60 ms from two nodes, one of them a member; up to 16 subflows | Native, 5,000 of 500 kB | 8.6 s | None |
| Four sidecars, three of them signers | Litecoin, 12,000 of 80 kB | 35, 42, 45 and 73 s | `progress` on all; `full_node` on one |

The 73 s are the finding above. In the gaps of 42 and 45 s, an unflushed `litecoind` started again from height 0 after each cut, and the
follower waited 35 s for those signers. `full_node` compares the clocks of two machines, and the commit led the log line by at most 6.5 ms.
Three earlier runs had 801 more cuts.

| On one 32-core machine, under other load | Result |
| --- | --- |
| `run_local.py --fleet --seed 7112` | 13 cases with 42 nodes pass |
| The 24 cases of `--sweep`, `--seed 7113`; the 16 of `--race`, `--seed 7111` | All pass. Longest gap of these two rows: 24.1 s |
| `run_scripted.py --seed 7110` | 52 of 52 |
| `run_live.py` | 97 of 99, and the two `removed_key` cases after their replacement. Longest gap 29.0 s |

On 501148e, ten nodes also ran 0248ade for their first four starts under kills, and then the new binary on the same store. All passed.

### The last run, on ec847e5

The same nodes, rates and times of cuts, on new chains: 285 cuts, 168 of them under load, with 118 kills, 45 SIGTERMs, 41 pauses, 33 kills
of an engine or full node and 4 wipes; 249,000 status samples and 199,000 blocks. Peak RSS was 84 MB. The 15 nodes without a full node broke no
rule, and their longest gap was 9.0 s.

The sidecars broke only `progress`, with gaps of 33.1, 33.6, 35.1 and 36.2 s. Each spans two or three cuts. After each, `litecoind` started again from its
last flush, which is height 0 beside an archive, and had to replay up to the committed height. The follower also waited for those signers. The crawl is gone: two
sidecars renewed the connection 7 times.

On one machine, with the seeds 7120 to 7123, all cases passed: 13 of `--fleet`, 24 of `--sweep`, 16 of `--race`, 52 scripted and 99 live.
The longest gap was 29.0 s, in `hold_after_search`.

### The run on 5d97a8d

The same kinds of nodes and chains, with peers of 1.2 MB/s and 16 cuts at random intervals of 7 to 18 s: 304 cuts, 181 of them under load, with 167 kills,
60 SIGTERMs, 53 pauses, 26 kills of an engine or full node and 2 wipes; 274,000 status samples and 211,000 blocks. Peak RSS was 84 MB. Nothing was lost
or forged, and the race between `/status` and pruning [is gone](pruning.md#two-races). The 15 nodes without a full node broke no rule, and their longest gap was 8.1 s.

The four sidecars broke only `progress`, with gaps of 49, 50, 61 and 83 s. The 83 s began with a wipe of the full node at height 11,657. In the gap of
61 s, `litecoind` took 7 s after each start to connect the blocks on its own disk, and then lost over 3 s to dropped replies, so the next fault
came first. The gaps are longer than on ec847e5. The faults differ, and the sidecar now flushes at its start, which makes an archive's full node replay from its own
disk. I did not isolate which matters. Renewing the connection as soon as that replay ends would save the 3 s.

| On VMs of 4 to 8 cores, seeds 8120 to 8123 | Result |
| --- | --- |
| `run_live.py`, `run_scripted.py` | 99 of 99, and 52 of 52. Longest gap 29.1 s |
| `run_local.py --fleet`, `--sweep` | All 42 and all 29 nodes pass. Longest gap 21.2 s |
| `run_local.py --race` | 15 of 16. `native_race_restarts` broke `progress` with 30.5 s |

That gap had six kills, each of which drops a partial proof, and the only honest peer was silent for 13.7 s of it. The rule counts such outages, and stays as it is.

Two runs came before. On bb5045f the same cases passed with the seeds 8110 to 8113, except for three of `--sweep` that were cut off. On 5b27480, with a flush every 5 s, four
sidecars had gaps of 27 to 31 s and were stopped halfway. That workload was my fault: the four shared an honest peer of 300 kB/s, which is not adequately fast.

One more libFuzzer target, with AddressSanitizer, compared the rewritten SHA-256 lanes and the transaction and block parsers with the `bitcoin` crate, on both
kernels. It ran 130,000 inputs in 6 minutes with no difference or panic. No other parser had changed.

### Fuzzing

Twelve libFuzzer targets ran with AddressSanitizer and overflow checks, for 7 minutes each on 976faf6 and 6 minutes on 501148e:
30.7 million inputs of up to 64 KiB, with no panic or failed assertion. The harness needs private functions, so it is not in the repository.

| Target | Also asserts |
| --- | --- |
| Native frames, with signatures and heartbeats; Bitcoin messages, with addresses | Equal results whole and in fragments; native messages survive encoding |
| The Noise handshake; sealed frames, from a dialer written from the protocol reference | No membership without the key, even with a replayed offer |
| A connection's state, with length tables and compression notices; relayed transactions | Every reservation is returned |
| Pieces and their assembly | Only the true body completes under a root; an honest sender is never blamed |
| Transactions and blocks | The `bitcoin` crate's transaction id |
| Zstandard frames, RPC replies, subflow mappings, key files | Round trips; short, printable errors; the bytes that the mappings name |

No input used more than 1.1 MB of Rust heap. The slowest inputs of nine targets, repeated ten times, took at most 15 times as long.
Zstandard's C code was not instrumented. Key files and subflow mappings had no seeded property test, and now have one.

## Release 0.1.0

The audit was written without reading the node's source, to find what the node's own tests share with it. These runs
used the first commit rule, under which safety depended on an honest peer winning a race. The race was narrowed until
it passed: outages below 2 s, at least 1 s apart, and a slot for half of the addresses. Its "control" with 5 s
outages was a failure of promise 2, and should have been counted as one. [forgers.md](forgers.md) has what replaced it.

No rule was broken in these runs, except in the two controls. All used a release build of commit 8d61a8f
on AMD EPYC VMs.

### On several machines

Each of ten nodes ran on its own single-core VM with ext4. The peers ran on an 8-core VM and
the observers on a 4-core VM. The chains had 40,000 native or 30,000 Bitcoin blocks of about 100 kB,
and pruned nodes retained 1,000. In each run, every node synced from an empty directory. A cut kills
every process and drops the unsynced writes of the data disk.

| Run | Faults for each node | `--bytes-per-second` |
| --- | --- | --- |
| Cuts | 39 cuts, about 7 s apart | 1400000 |
| Mixed | 6 cuts, 12 partitions from all peers (six of 3 s, one of 15 s, five of 7 s one way), and `--fault-interval 8` | 2200000 |

The two nodes with `--max-peers` had 2.5 times those rates. The table gives the longest commit gap of
each run, including the time in partitions.

| Protocol | Store | Writes | Executor | Peers | Cuts | Mixed | Peak RSS | Disk after 39 cuts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Native | Archive | Direct | Built-in | 26 | 3.8 s | 15.7 s | 77 MB | 5.3 GB |
| Native | Archive | Buffered | Built-in | 26 | 2.6 s | 16.1 s | 71 MB | 5.4 GB |
| Native | Archive | Direct | Socket | 26 | 3.6 s | 15.6 s | 73 MB | 5.3 GB |
| Native | Pruned | Direct | Built-in | 26 | 4.5 s | 16.5 s | 74 MB | 0.6 GB |
| Native | Pruned | Buffered | Socket | 26 | 3.8 s | 14.7 s | 75 MB | 0.7 GB |
| Native | Pruned | Direct | Built-in | 4 of 26 | 1.6 s | 15.2 s | 74 MB | 0.4 GB |
| Bitcoin | Archive | Direct | Built-in | 16 | 4.6 s | 15.5 s | 65 MB | 4.4 GB |
| Bitcoin | Archive | Buffered | Socket | 16 | 4.7 s | 14.8 s | 67 MB | 4.4 GB |
| Bitcoin | Pruned | Buffered | Built-in | 16 | 1.3 s | 18.2 s | 66 MB | 0.3 GB |
| Bitcoin | Pruned | Direct | Socket | 3 of 16 | 1.5 s | 15.4 s | 50 MB | 0.3 GB |

In total there were 450 cuts, 448 of them under load; 184 kills, 58 of them followed by another during
start-up; 62 SIGTERMs, 48 pauses and 37 kills of the engine. The native peers sent 4.4 million bad
inputs, of which 61,000 were not floods. The record has 324,000 status samples and 289,000 served blocks.

The archives hold about 4 or 3 GB of bodies; each cut also leaves a partly filled segment.

As a control, an eleventh node ran with its sync calls turned into no-ops by a seccomp filter. It broke
`height_order` and `durability` at its first cut.

### On one machine

Each command ran on an 8-core VM, and each race command on six of them, with different seeds.

| Options of `run_local.py` | Result |
| --- | --- |
| `--sweep --jobs 15 --seed 60417` | All 29 cases passed. Longest commit gap 7.2 s, peak RSS 70 MB |
| `--race --mean-body 5000 --jobs 20 --runs 40 --timeout 60` | All 1,920 runs passed. Longest commit gap 22.0 s |
| The control: `--race --mean-body 5000 --jobs 20 --runs 2 --timeout 35 --race-outage 5` | 66 of 96 runs committed the fork and broke `committed_hashes` |

The 1,920 races had 6,949 link faults, 5,384 reloads, 1,134 kills, 363 SIGTERMs and 429 pauses of the
node. In 1,883 of them the fork was the best verified chain for longer than a round of dials.
