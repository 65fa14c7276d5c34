# Mirrors as peers

**Problem.** A node could get blocks only from another node. A restore, an air-gapped host and a new site need
directories, web servers and buckets as sources, under the same four promises.

## Where a mirror joins

| Option | Verdict |
| --- | --- |
| A downloader that fills the store before the node starts | A second scheduler, with its own handling of forks, budgets and liars. It cannot share work with peers |
| A local server that speaks the native protocol, and a real connection to it | No change in the core, but each byte is copied through a socket, and the server's read-ahead needs memory of its own |
| Several connections for each mirror, one for each stream | The core would take each for a challenger, fetch each skeleton several times, and give the streams runs that are not adjacent |
| **One connection in the driver, which answers the coordinator's commands with ranged reads** | Chosen. Reads fill the buffers that the requests have reserved |

The core keys slots, backoffs, waste and holds by socket address. An enum in its place would have touched about 40 files, so a mirror
gets an address in the discard-only prefix `100::/64` with port 0, which no peer can have and no status shows.

Replies must be reported in order, since the core takes a later one as proof of a skip. Reads run concurrently, and only their reports wait.

## What a mirror confirms

| Option | Verdict |
| --- | --- |
| Nothing | A restore would stop at the last checkpoint, even with fresh work on top |
| Its blocks, only for a node without peers | Members that list each other and one mirror would commit nothing, and so would a node whose peers are down |
| Its blocks, unless a connected peer reports a hold | It fails whenever that peer is down, and any listed liar could stop the mirror |
| **Its last exported block, like the irreversible height of a listed chainsync peer** | Chosen. The work rule and the node's own hold still apply, and the mirror is a challenger like any listed peer |

The exporter adds the headers above its last block, so the work rule can reach that block. It cannot once the backup is older than its
confirmations took to mine. A peer that offers only such a chain looks exactly like a forger, so the node names the checkpoint that it needs.

## Wrong guesses

- **No retries in the adapter**, since the core retries. A server that refused every third request then never completed a job of
  several reads, and 90 blocks took over 30 s. With three short retries for each read, which continue after the last byte, they take 0.5 s.
- **The end of a restore from the connected mirrors alone.** A mirror that was disconnected after 64 headers ended the restore there,
  with the advice to add a checkpoint. The offered height and the unproven claims now outlast the connection.
- **Bans.** Two mirrors with one corrupt body each would both be banned for an hour. A mirror's connection states that it has
  no checksums, so invalid bytes are charged as waste.
- **Header replies allocated by the thread that reads them.** Each thread's heap keeps its own peak, and file reads run on many threads. With a
  budget of 64 MiB and a million blocks of 1 kB, RSS was 137 to 278 MiB in seven runs, against a limit of 128 MiB; with `MALLOC_ARENA_MAX=1` it was 79 MiB.
  One thread now allocates them: 99 to 109 MiB in four runs. No test covers this, since it takes a chain of that length.
- **That `object_store` bounds its memory.** It reads the body of an HTTP error whole. A connector now cuts that at 4 KiB.
- **A short first skeleton.** Each hash of a skeleton takes a read, so the link idles for the first 0.5 s. A first reply after 50 ms only moved that pause, because
  the core refills no skeleton of under 512 hashes: 5.6 and 6.0 s against 5.2 and 5.7 s for 1.2 GB. The [skeleton in each pack](#the-rate) removed it.

## Preferring members

| Rule | Copies for a cold site, 1 MB blocks |
| --- | --- |
| A mirror is in no site, and is not asked for a member's contiguous bodies | 1.07 and 1.47 with 10 members on 32 cores; 1.22 and 1.42 with 8 on 3 cores |
| Nor for the bodies that a member has announced out of order | 1.01 and 1.04 with 6 members on 3 cores |

With the server limited to 0.5 Gbit/s, the second rule changed nothing: 1.14 and 1.18 before, 1.15 and 1.20 after.

A silent member at first made each run late in turn, so 400 blocks took 20 s in the scheduler's unit test. Mirrors now stay in use for 10 s after a late run.

Headers are not filtered. A node announces none before its chain is anchored, so members that start together would have to wait for one of them without
a sign of its progress, and a slow member could delay a mirror's proof of a heavier chain beyond the hold.

## Restores of pruned nodes and signers

| Fault | Cause | Change |
| --- | --- | --- |
| A pruned node without signers could not be restored | The printed checkpoint named no snapshot | `export` also prints that of the node's own snapshot. The id is never taken from the manifest, which the mirror's host could change |
| `backfill_unavailable` for a body that the mirror had | The backfill was queued at a lower commit limit. When the limit rose, one run began below the mirror's first body, and no source had all of it | A queued run is cut at the lowest needed height |
| A diverged signer's snapshot kept the correct one out of the mirror | Each height gets one snapshot | With signers, only one that their quorum has signed is exported |
| `export` printed OK for a pruned backup that restored nothing | A received snapshot was not exported, and nothing checked that a snapshot reaches the first body | The transfer's store is exported too. Otherwise the result is `INCOMPLETE`, with its own exit status, because such a mirror still seeds blocks |
| A signer's backup ended above the signatures, so its restore asked for a checkpoint | A signer commits before a quorum signs | The export ends at the signed block, and the later headers go into the tail, where higher signatures need them |
| A sidecar's restore neither ended nor asked for a checkpoint | Its limit also needs validated blocks, and its full node counted as a peer with more blocks | That limit counts once the full node has the mirror's last block. A peer counts only with blocks above that one |
| A signer's restore never exited | A signer must list `sources`, and those counted as peers | They count once one has answered |

## A server that limits each connection

A peer's credit lasts about 0.1 s of its rate. At 2 MB/s that is less than one run, so the rate never grew. The first column is one mirror with 200 blocks of about 1 MB and 30 ms to the first byte;
the last is three mirrors with 1,500 such blocks. All are MB/s on four shared cores, from `tools/mirror_benchmark.py` with `--connection-rate` or `--rate`.

| Design | 2 MB/s for each connection | One link of 100 Mbit/s | One link of 1 Gbit/s |
| --- | --- | --- | --- |
| Before | 2.5 | 12 | 115, 115, 115 |
| A mirror's credit lasts 4 s, up to 32 MB | 11, 10 | | 115, 112, with 1.04 and 1.07 copies |
| 2 s, and long bodies are divided | 26, 26 | **7**, with 1.73 copies | 114, 111 |
| The usual credit, and every read is divided into parts of 40 ms, up to 1 MB | 24, 24, 24 | 12 | **110, 112, 109** |
| **The same, only while no connection has reached 10 MB/s** | 25, 25, 24 | | 114, 115, 116 |

A deeper credit breaks the core's model of a connection that delivers in order: on a full link, the first reply gets only a 32nd of the rate. Parts of the same requests keep that order.
I did not find out why dividing long bodies costs 5% at 1 Gbit/s; turning off only that restored the rate. At 50 Mbit/s the chosen design takes the same 29.9 s as before, with three times the requests.
With 8 MB/s for each connection it reaches 68 MB/s. Connections of 10 MB/s or more get only the concurrency of the credit.

## The rate

A restore of a million blocks of 1 kB from an HTTP server idled for its first 0.5 s and at each refill of a skeleton, and over half of its requests were for single hashes.
Each pack of 4,096 blocks or more now ends with its skeleton. It has a checksum, because a wrong entry would fail every proof of an otherwise intact mirror. A reader that finds none hashes headers as before.

| Seconds on four shared cores, alternately | Before | With skeletons |
| --- | --- | --- |
| No delay | 3.78, 3.93, 3.52 | 3.19, 3.19, 2.91 |
| 30 ms to the first byte | 4.96, 5.28, 4.82 | 3.65, 3.84, 4.19 |
| Requests | 5,400 to 6,200 | 2,200 to 2,600 |

That restore takes 6 s of CPU, of which 40% is hashing, and `rclone` takes 1.7 s. So four cores allow about 0.5 of its rate at best.

A mirror's one task thread also verified bodies inline, although other threads had read them. I expected that to be the limit with large blocks, and it was not.
These are MB/s on 32 idle cores and tmpfs, alternately. The second build also has the narrower rule for dividing reads, and unrelated commits.

| Blocks and source | Inline (`db9b044d`) | On the verifier threads (`24f9ce3c`) | rclone |
| --- | --- | --- | --- |
| 4,000 of 1 MB, files | 1,975, 2,080, 2,083 | 1,880, 1,883, 2,086 | 2,331, 2,485, 2,848 |
| The same, HTTP | 1,880, 1,793, 1,577 | 1,713, 1,794, 1,882 | 2,396, 2,463, 2,729 |
| 2 million of 1 kB, files | 1,269, 1,270, 1,234 | 1,180, 1,496, 1,493 | 2,239, 2,732, 2,730 |
| The same, HTTP | 1,011, 1,050, 1,012 | 1,102, 1,272, 1,206 | 2,445, 2,716, 2,455 |

So the medians are 0.73 to 0.76 of rclone's with 1 MB blocks and 0.49 to 0.55 with 1 kB blocks, against a goal of 0.95.

## What limits a restore

These runs used a release build of 0.5.0, tmpfs, and 8 cores of a shared machine with 32 cores and a load average of 33 to 99. So the conclusions rest on CPU time for each thread
(`perf record -e cpu-clock`), and wall times are only indicative. The mirrors are those of `tools/mirror_benchmark.py`. Nothing was profiled on 32 idle cores.

| Seconds, alternately | Three mirrors, one corrupt | Two intact mirrors | rclone | Share of its rate, medians |
| --- | --- | --- | --- | --- |
| 2.9 GB in blocks of 1 MB, files | 2.69, 2.28, 2.29 | 2.39, 2.39, 2.39 | 1.78, 1.78, 1.74 | 0.78 |
| The same, HTTP | 2.49, 2.38, 2.39 | 2.38, 2.30, 2.17 | 1.95, 2.03, 2.13 | 0.85 |
| 2.5 GB in blocks of 1 kB, files | 2.65, 2.29, 2.53 | 2.73, 2.93, 2.81 | 1.43, 1.44, 1.52 | 0.57 |
| The same, HTTP | 3.44, 3.43, 3.79 | 3.40, 3.63, 3.63 | 1.69, 1.68, 1.64 | 0.49 |

| CPU seconds, one restore from files | 1 MB blocks, 2.44 s | 1 kB blocks, 2.75 s |
| --- | --- | --- |
| 4 body writers | 2.44, of which **1.70 in `fallocate`** | 1.53 |
| 8 verifiers | 0.73, of which 0.59 in BLAKE3 | **5.01**, of which 4.25 in BLAKE3 |
| Mirror readers | 0.95 | 1.31 |
| Header writer and readers | Under 0.03 | 1.23 |
| Coordinator | 0.10 | 1.16 |
| Executor | 0.02 | 0.74, of which 0.48 in BLAKE3 |
| All threads | 4.40 | 11.39 |
| rclone, three runs | 3.1 to 3.5 | 2.8 to 2.9 |

| Suspect | Measured cost |
| --- | --- |
| The corrupt mirror | Within the spread of the runs. HTTP sent 1.000 to 1.011 copies |
| Start-up and exit | A restore of 300 blocks takes 0.27 s, and rclone 0.06 s. Of that, 0.20 s lie between the log lines `started` and `reached the last block`. The goal allows about 0.1 s above rclone in all |
| Syncs | 620 to 950 calls take 0.06 to 0.17 s over all threads, under `strace`. That holds only for tmpfs; no disk was measured |
| Hashing | 13% of the CPU time with 1 MB blocks, and 42% with 1 kB blocks |

**With 1 MB blocks, the limit is the allocation of segments.** Eight cores could do the work in 0.55 s, but the node uses 1.8 on average, and the four writers together stay at 0.9 to 1.3 cores.
`Segments::create_tail` calls `fallocate` under `allocation_lock` and the lock of all tails, so one call runs at a time and no other write can get its offset meanwhile.
On tmpfs that call allocates every page, at 0.58 s/GB. The serial part is thus 1.70 s, a ceiling of 1.7 GB/s, and rclone's whole copy takes 1.78 s.

| A script that writes files of 64 MiB to the same tmpfs | GB/s |
| --- | --- |
| One thread, only `fallocate` | 2.11, 1.96, 2.08 |
| One thread, only `write` | 1.64, 1.79, 1.89 |
| Four threads with their own files, both calls | 3.61, 5.24, 3.53 |

So omitting the call would only move the cost into the writes of one file. Allocating segments outside those locks, several at a time, should remove this limit; it was not built.
The start-up would then remain, unless the chain is longer. My guess is that a disk has another limit, since its `fallocate` allocates no pages.
A trial that made the call fail with `strace` showed no gain, but tracing at least doubled the CPU time, so it proves nothing.

**With 1 kB blocks, the limit is CPU time for each block:** 5.7 µs, four times rclone's. Eight cores need 1.42 s for it, which equals rclone's time, so the goal needs all of them busy throughout.
The node used 4.1 on average, and no single thread was saturated for long: the coordinator averaged 42% of a core, with at most 71% in any 0.1 s.

- BLAKE3 takes 2.1 µs for a header and its body, against 0.2 µs/kB in large bodies. It spends 2.69 s in `compress_in_place`, which handles 64 bytes of one input at a time.
  Hashing several headers or bodies in the lanes of one SIMD call would address that part.
- The body writers are mostly idle for the first 0.7 s from files and 1.9 s over HTTP, while headers are written. From files they then use about 0.8 cores, so the allocation above is probably the next limit.
  Why bodies start late was not found, and waits for a core may explain part of it.

## A site's copies of small blocks

I had attributed the excess to headers alone, since a header is a fifth of a 1 kB block and six members that each read all of them take 2.0 copies. That is the smaller part in most runs.
These are the ranges that the server of `--cases site` sent to six members, classified by their offsets in the packs, on the same shared cores. One copy of 300,000 blocks is 300 MB of bodies,
75 MB of headers and 1.2 MB of offsets, so the goal allows 451 MB.

| Chain and mirror | Runs | Bodies, MB | Headers, MB | Offsets, MB | Copies |
| --- | --- | --- | --- | --- | --- |
| 300,000 blocks, unlimited | 9 of 12 | 445 to 516 | 109 to 159 | 8 to 12 | 1.56 to 1.71 |
| The same | 3 of 12 | 419 to 490 | 427 to 450 | 9 to 12 | 2.27 to 2.53 |
| The same, 1 Gbit/s | 3 | 404 to 438 | 90 to 107 | 6 to 10 | 1.38 to 1.45 |
| 2 million blocks (2,000 and 500 MB), unlimited | 3 | 2,296, 2,578, 4,698 | 721, 613, 1,991 | 40, 70, 109 | 1.22, 1.30, 2.71 |

One more run of the first kind had not ended when a timeout of 50 s stopped its series, whose two earlier runs had taken 3 s each. Its logs were lost, and the nine runs after it ended normally.

- **Headers have two outcomes.** Either every member reads nearly all of them, or one does and the others take most from members. My guess is that this depends on whether one member's chain is anchored
  before the others have requested theirs. Sharing them always needs members to announce headers earlier, and a way to tell a slow member from a stuck one; see [above](#preferring-members).
- **Bodies alone miss the goal.** With exactly one copy of the headers, the twelve runs would still take 1.34 to 1.60 copies. In the eleven runs that recorded the reader, no member read a body twice; another member did.
- **The fleet's fallback is not the main cause.** In six runs with its debug log, a member in fallback requested 15 to 28% of the repeated bytes.
- **Many repeats are not races.** 21 to 70% of the repeated bytes of the short chain were read over 0.5 s after their first read, and 96% in the worst run of the long one, in which all six members read similar shares.
  In its two better runs, one member read 69 and 81% of the body bytes.

Which rule permits those reads was not isolated. My guess is that members which finish their headers at different times disagree about the importers, and that a member which lacks CPU time announces its runs late.
A count of mirror bytes by the rule that allowed each request would decide that.
