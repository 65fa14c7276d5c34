# Audit runs of release 0.1.0

The audit was written without reading the node's source, to find what the node's own tests share with it. These runs
used the first commit rule, under which safety depended on an honest peer winning a race. The race was narrowed until
it passed: outages below 2 s, at least 1 s apart, and a slot for half of the addresses. Its "control" with 5 s
outages was a failure of promise 2, and should have been counted as one. [forgers.md](forgers.md) has what replaced it.

## Results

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
