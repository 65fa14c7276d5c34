# The ledger

The main job was measured with an executor that computes a checksum. Real nodes wait for execution, so the native chain
got signed payments and an executor with state. The goal is 0.85 of the rate of the signature library alone.

Figures are from 32-core AMD EPYC virtual machines: Zen 3, with AVX2 and no AVX-512, unless they name Zen 5.

## Signatures

CPU microseconds for each of 16,384 signatures by distinct keys, over 224 bytes. One run, on a loaded machine.

| Library | Single | Batch of 64 | 256 | 1,024 | 4,096 | 16,384 |
| --- | --- | --- | --- | --- | --- | --- |
| `ring` 0.17 | 55.4 | | | | | |
| `ed25519-zebra` 5 | 46.8 | 23.4 | 22.5 | 20.9 | 19.6 | 19.9 |
| `ed25519-dalek` 3 | | 26.6 | 22.6 | 20.7 | 21.2 | 20.0 |
| `ed25519-consensus` 2 | | 29.5 | 26.3 | 22.9 | 21.7 | 21.3 |

`ed25519-zebra` is as fast as any, and implements ZIP 215, so a batch and a single check agree. Batch boundaries depend on
timing, so any other rule would let two nodes disagree. `ed25519-simd` needs AVX-512 IFMA and has no fallback; it was not run.

From this table I concluded that batches of 1,536 lose 5% at most. That was wrong: the library decompresses and multiplies each
distinct key once per batch, and with a Zipf exponent of 1 a larger batch has relatively fewer of them. Jobs now have 4,096
signatures, about 80 ms and 4 MB. The testbed's bound uses the same batch length on the chain's own payments. 

A second comparison had the chain's own senders, Zipf among 10 million. It is the best of seven passes on a loaded machine, and includes the decoding of the keys.

| Library | Batch of 1,024 | 4,096 | 16,384 |
| --- | --- | --- | --- |
| `ed25519-zebra` 5 | 16.0 | 14.9 | 13.8 |
| `solana-ed25519` 0.3 | 16.0 | 14.8 | 14.0 |
| `commonware-cryptography-curve25519` 2026.10 | 21.6 | 19.2 | 17.3 |
| `ed25519-dalek` 3, which is not ZIP 215 | 19.5 | 18.9 | 18.3 |

So the bound has the fastest library on this CPU. Batches of 16,384 would lower it by 7%. The ledger does not use them: on 32 cores
they would take 500 MB, and each job 0.3 s.

### With AVX-512 IFMA

On Zen 5, `ed25519-zebra` is not the fastest library. CPU microseconds for each signature, with Zipf senders; the best of four passes on a loaded machine, on which the first row varied from 13.2 to 17.9.

| Implementation | Batch of 4,096 | 16,384 | Result |
| --- | --- | --- | --- |
| `ed25519-zebra` 5, as built by default | 14.4 | 13.8 | |
| The same with the IFMA backend of `curve25519-dalek` | 11.0 | 10.4 | Chosen. It needs one `--cfg` and stable Rust, and is selected at run time |
| `ed25519-simd` 0.1, with `target-cpu=native` | 6.9 | 6.9 | It does not compile without those CPU features, so one binary cannot serve all hosts |
| `commonware-cryptography-curve25519` 2026.10 | 3.5 | 3.3 | Its public functions prefix each message with a namespace, so it cannot check this chain's signatures. Timed on messages that it can check |
| A prototype of our own: eight lanes for decompression and for Pippenger's buckets | 3.2 | 2.5 | Deleted, and never tested with invalid input. A bug in our own curve arithmetic could accept an invalid payment |

The backend speeds up only the multiplication. Point decompression stays serial, and is more than half of the remaining time; the last three rows decompress eight points at once.
It takes the node from 64.0, 65.6 and 59.8 CPU seconds for each GB to 46.9, 52.6 and 51.0, in alternating runs of 2,000 blocks on four loaded cores. The testbed's bound has the same backend, so the share gains nothing.

**So on such a CPU the goal is missed by far.** The testbed's bound is the fastest library that a portable binary can use on this chain. The node takes 12 to 15 CPU µs for each payment there, which is about
0.5 of the rate of `ed25519-simd` and 0.25 of that of `commonware`. A function for plain messages in the second, or run-time selection in the first, would be the largest gain that is left.

### Batches by sender

A key costs about as much as a signature, and a batch pays for each of its keys once. The node already holds hundreds of blocks for the stage, so it can choose which payments share a batch.
Each block is divided into equal ranges of senders, and a job takes one range of consecutive blocks. The batch, its memory and the length of a job stay the same.

The library alone and the selection, on Zen 5, with batches of 4,096. Each figure is the mean of 128 batches, which alternate between the rows:

| Partitions | Distinct senders | Selection, µs for each payment | Relative time: AVX2 | IFMA | IFMA, uniform senders |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.66 | 0.01 | 1 (13.9 µs) | 1 (11.2 µs) | 1 (15.0 µs) |
| 4 | 0.58 | 0.05 | 0.952 | 0.963 | 1.005 |
| 8 | 0.54 | 0.08 | 0.938 | 0.945 | 1.014 |
| 16, chosen | 0.51 | 0.15 | 0.928 | 0.934 | 1.022 |
| 32 | 0.47 | 0.30 | 0.920 | 0.929 | 1.033 |
| 64 | 0.45 | 0.60 | 0.934 | 0.950 | 1.060 |

So it gains 7% where a few senders are busy, and costs 2% where none repeats. **The bound could use it too**, or batches of 65,536, and would then fall by about as much. The bound is unchanged: 4,096 consecutive payments.

| Option that was not built | Reason |
| --- | --- |
| A fixed range of keys for each partition | One busy sender would make its jobs 16 times as long. Ranges by rank are equal for any senders |
| Batches of 65,536 | Jobs of 1 s, and 2 GB on 32 cores |
| A cache of decompressed keys | The library's batch takes only encoded keys, so it needs a batch equation of our own. It was [built later](signature-batches.md) |

## Storage

The node's block store already is a write-ahead log, so the ledger only needs to save now and then. The test loads 10 million
accounts, then writes ten sorted sets of 550,000 random ones, which is about 10 s of work on two cores. CPU time includes compaction.

| Library | Load | Save: CPU for each account | Save: bytes written for each | Random read, 64 MB cache |
| --- | --- | --- | --- | --- |
| `redb` 5 (B-tree) | 0.89 µs | 4.03 µs | 1,789 | 5.9 µs |
| `fjall` 3 (LSM tree), bulk ingestion | 0.19 µs | 0.66 µs | 110 | 33.4 µs |

Random keys touch nearly every leaf of a B-tree in each save, which would take 11% of two cores. The LSM tree also verifies a
checksum on each read, so a corrupt balance cannot become a verdict on a block. I put its slow reads down to the default of whole
filter and index blocks, which do not fit a shard of a small cache; the ledger partitions them, but this test was not repeated that way.
It uses `lsm-tree`, the tree inside `fjall`, directly: it needs no journal, and errors of a compaction then reach the executor.

The accounts in memory are a set-associative table of its own, 52 bytes for each entry. A general cache would add its index and list links to each, and has no fixed size in bytes.

## Ordered execution

`scenarios/performance/signed_payments.toml`, seed 4711, 31 million payments, alternating runs on an idle machine that also ran the 50 peers.

| Design | Efficiency | Seconds | Ordered stage |
| --- | --- | --- | --- |
| One thread, jobs of 1,536 (62d7a88f) | 0.610, 0.633, 0.634 | 32.0, 29.2, 29.8 | 26 CPU seconds, so nearly saturated |
| Four partitions, jobs of 4,096, huge pages for the cache (2b3cd0b2) | 0.785, 0.761, 0.773 | 25.0, 24.9, 24.2 | 25 CPU seconds on four threads |

Those three changes were timed only together. Huge pages were expected to halve the cost of the ordered stage, and left it at 0.8 µs for each
payment. Of 790 core-seconds in a run, the bound took 610, prefetching 55, the ordered stage 25, and saves and the rest of the node about 45.

### One table

The ordered stage was the suspect, but a profile put most of the cost in the parallel stage. It locked a shard of the cache for every key, and
searched the filters of every run for each new account. An update then missed the CPU cache in three tables in series, and each save in a fourth.

Now one table holds cached and changed accounts, and one cache line describes each set of 16:

- The parallel stage reads only that line, without a lock. A set that has never lost an account needs no read of the database.
- What it does read travels in its output. Each set records the latest epoch of an account that it has evicted, which shows whether that copy is still current.
- The ordered stage loads the lines of 32 payments, then their records, then applies them. It takes 0.4 µs for each payment, so one
  thread is enough for about 60 cores, and the partitions are gone. Slot hints from the parallel stage were not built: the ordered stage writes the set's line anyway.

The same profile showed page faults under the signature library: the command limits heap retention to 2 MiB, and a batch needs 4 MB.

Seed 4712, on an idle machine that also ran the 50 peers:

| Design | Efficiency | Seconds | CPU seconds |
| --- | --- | --- | --- |
| Four partitions (d9c77b61) | 0.717, 0.722 | 26.5, 25.6 | 787, 770 |
| One table (57a3c038) | 0.831, 0.841 | 22.2, 22.8 | 671, 695 |
| And 8 MiB of heap retention (75ef9e4b) | 0.867, 0.839, 0.850 | 21.9, 22.9, 22.5 | 662, 696, 685 |

The gain of the last step is within the noise. The bound itself varied from 18.4 to 19.2 s. In a profile of the last row, the parallel stage
had 90.9% of the machine, ordered execution 1.8%, compaction 1.7%, idle time 1.6%, the peers 1.3%, saves 1.0%, and receiving and reading back 1.4%.

### Each change by itself

The two earlier changes that survive, taken out of 5cc7b2e8 one at a time. That commit also compacts at 6 tables instead of 4, which gained nothing measurable. Seed 4715, alternating:

| Variant | Efficiency | Seconds | CPU seconds |
| --- | --- | --- | --- |
| As committed | 0.848, 0.828 | 21.0, 21.0 | 640, 635 |
| Jobs of 1,536 | 0.761, 0.805 | 23.4, 22.7 | 709, 690 |
| No huge pages | 0.720, 0.711 | 24.7, 24.6 | 671, 667 |

Without huge pages, a tenth of the machine is idle, so the one ordered thread is probably the limit. A host with `transparent_hugepage=never` has that result.

### The bound

Runs on 2, 4 and 8 cores at the same time gave 0.66 to 0.99, and say nothing: the limit took 14 to 19 µs for each signature, depending on what
the other runs did during its one second. Alone, two cores gave 0.72 to 0.78. Each core sampled one batch, and the first took block 1, whose few senders
make it the cheapest. The sample now has 32 evenly spaced batches, which raises the bound and so the efficiency, mostly on few cores.

One run after that gave 0.93 on two cores, at a lower rate than before: the bound went from 12 to 17 µs for each signature. The sample also ran on the
wrong cores, those of the peers. Since b649b4dc it runs on the node's own. Seed 4801 at b3447c1d, on an idle machine, with `perf` at 99 Hz on the node:

| Cores | Efficiency | The library alone, µs for each signature | The node, CPU µs for each payment | The node's samples in the library |
| --- | --- | --- | --- | --- |
| 2 | 0.791, 0.875, 0.878 | 14.4, 15.0, 14.6 | 17.9, 17.0, 16.5 | 90.6%, 90.1%, 90.5% |
| 4 | 0.851, 0.861, 0.973 | 14.6, 14.7, 16.1 | 16.7, 16.7, 16.4 | 90.5%, 91.0%, 91.3% |
| 32 | 0.813, 0.805 | 20.3, 19.9 | 23.5, 23.2 | 88.2% in the first |

The same work costs 14.4 to 16.1 µs from one sample to the next, and 20 µs when all 32 virtual cores are busy. That fits virtual cores that are hyperthreads
shared with other tenants, which a guest cannot confirm. So one run's share is uncertain by about a tenth, and neither 0.93 nor 0.973 is the node's merit.
The profile does not depend on the sample: it allows about 0.90 on 2 and 4 cores. No function outside the library has more than 1.5%.

### More accounts than memory

With 50 million accounts and memory for a quarter, one run reached 0.53, and commits stopped for 10 s with one core busy. At 12 unmerged runs no save can start.
Execution then used up its memory for changes at full speed, and stopped until a merge of all 12 had ended.

| Option | Result |
| --- | --- |
| While no save can start, allow the share t / (t + 5 s) of that memory after t seconds (5147ff12) | Chosen. It needs no estimate of the merge's length. By calculation, 1 MB blocks are 0.5 s apart after 30 s |
| Four threads that each ask the library for a merge (b3447c1d) | Chosen. The first level's merge stays serial, and those below it overlap |
| A tiered strategy, which rewrites less | Not possible: `lsm-tree` does not export the types in its strategy trait |
| Sixteen trees by key range | Not built: a save across trees needs a log of its own to be atomic |

With both changes, 100 million accounts reached 0.452 in one run, with a longest gap of 1.2 s. The goal is 0.425. Compaction had 6.5% of the node's samples late in that run,
or about two cores. Reads are now the limit: the signature library had 47%, `lsm-tree` and the ledger 34%, and of that the lookups in the block cache 12.6%.
Each new account is looked up in the partitioned filter of every run. One filter in memory for all runs would avoid that, and was not built.

Neither change was timed by itself, nor against the old code with this many accounts. The cause of the pause is from the code and the one busy core, not from a trace.
Together they cost 3% with 10 million accounts on 32 cores, and I did not find which one does, or why. Seed 4801, alternating, without `perf`:

| Commit | Efficiency | Seconds | CPU seconds for each GB | Longest gap, s |
| --- | --- | --- | --- | --- |
| Neither (b649b4dc) | 0.792, 0.827, 0.863 | 22.7, 23.4, 23.6 | 83.0, 87.4, 88.3 | 0.60, 0.68, 0.53 |
| Both (b3447c1d) | 0.790, 0.812, 0.825 | 23.5, 24.4, 24.1 | 89.7, 91.9, 91.2 | 0.20, 0.36, 0.32 |

They stay because progress comes before rate. The next measurement should be 5147ff12, which has one compaction thread, with 10 and 100 million accounts.

### What is left

Without and with [batches by sender](#batches-by-sender), alternating. The two commits on 32 cores also differ by 15 others, and the host was contended in their first two pairs.
The other rows are from Zen 5, on a loaded machine, and differ by this change alone.

| Run | Batches | Efficiency | Seconds | CPU seconds |
| --- | --- | --- | --- | --- |
| 32 cores, seed 81601 | Consecutive (db9b044d) | 0.751, 0.787, 0.815 | 26.7, 25.4, 22.8 | 749, 727, 685 |
| | By sender (24f9ce3c) | 0.875, 0.925, 0.902 | 23.6, 22.1, 22.4 | 669, 656, 663 |
| 4 cores with the peers, 2,000 blocks, beside builds | Consecutive | 0.867, 0.472, 0.782 | 24.4, 46.5, 26.4 | 87.2, 97.8, 94.8 |
| | By sender | 0.909, 0.678, 0.848 | 24.2, 36.5, 24.4 | 90.8, 95.4, 87.8 |
| 2 cores, 700 blocks | Consecutive | 0.875, 0.843, 1.021 | 16.5, 14.6, 14.3 | 31.8, 28.4, not kept |
| | By sender | 0.903, 0.870, 0.706 | 17.2, 14.3, 16.3 | 32.4, 28.1, 28.8 |
| 4 cores, 3 million accounts, memory for a quarter | Consecutive | 0.635, 0.638, 0.568 | 25.9, 25.6, 27.4 | 93.7, 96.3, 104.1 |
| | By sender | 0.614, 0.745, 0.614 | 24.6, 24.9, 26.1 | 91.6, 93.7, 100.2 |

On 32 Zen 3 cores the goal is met. Against a bound with the same batches, the share would be about 0.81 to 0.86. On 2 and 4 loaded cores, the gain is within the noise: the bound's own sample
ranged from 11.5 to 15.5 s on 2, which also explains the 1.021. The scenario with 100 million accounts was not run again; the last row is a small stand-in for it.

The core-seconds of the first pair on 32 cores, from `perf` at 99 Hz. The bounds were 640 and 661.

| Use | Consecutive | By sender |
| --- | --- | --- |
| The signature library | 660 | 592 |
| The rest of the stage: the library's copies and allocations, selection and prefetching | 39 | 43 |
| Ordered execution | 17 | 14 |
| Compaction | 15 | 12 |
| Saves | 12 | 7 |
| Receiving and hashing | 11 | 6 |
| The peers | 9 | 8 |
| Idle cores, the host's contention and the other threads | 91 | 73 |
| All | 853 | 756 |

No part of the node's own work is large enough to close the gap by itself, so the gain had to come from the library's share. Idle cores are the largest remainder: about 45 core-seconds in the
two runs without `perf`. The first commit usually takes 0.3 s, but took 1.0 to 2.2 s in three of nine runs on 32 cores. By the code, the scheduler takes the executor for faster than the link
until it has had a backlog for 2 s, and so gives a late first run up to 1.5 s to recover. That was not traced or changed: it costs a real sync two seconds, once.

### TLS

A profile of the Python engine gave 0.88 CPU seconds for each GB, of which 0.37 were in the kernel, with two reads for each record. Reading 1 MiB at once
through `ssl.MemoryBIO` (67dbc812) reached 0.90 and 0.92 of 10 Gbit/s, and the plain socket 0.93 and 0.86 in the same runs, so it was reverted. The earlier 0.69 to 0.71 did not recur, and I did not find why.

## Faults

A second sequential ledger, written from the reference page before reading this code, agreed with it at once. The tests around it replace `fsync`, and
recover from a kill and three power cuts before each sync. No such image lost a durable block, and ignoring any one kind of sync makes the check fail.
Damage and restarts found three bugs:

| Bug | Cause | Fix |
| --- | --- | --- |
| One flipped bit gave a verdict on a valid block; others gave a panic | `lsm-tree` stores a checksum of its list of tables and never reads it. 200 random flips had missed that, with only one save to reorder | The ledger verifies it |
| Without the file `current`, the next save failed | The library started a new tree beside the old tables | It counts as damage |
| `ledger/` grew without bound | Saves never waited for compaction, and a start began none | Saves wait at 12 runs |

The store and the ledger are also cut together: a pruned node with unconfirmed blocks, about 770 images. Without any peer, each must keep its reported commit and execute up to it
with the reference's digest, and then reach the tip. That found no bug. Ignoring the syncs of `commit`, or those of `ledger/`, makes it fail. Its first failure was the recorder's:
it lost both names of the rename that ends a store's creation, whereas the store requires atomic renames. The tests of the ledger alone keep that harsher model.

## The digest

A Merkle tree over the accounts would cost several hashes for each update, on the ordered path. The digest only has to show that
two ledgers differ, so it is a sum of one XXH3-128 hash for each account. It depends on the state alone and adds up across partitions.
