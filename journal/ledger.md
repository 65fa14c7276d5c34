# The ledger

The main job was measured with an executor that computes a checksum. Real nodes wait for execution, so the native chain
got signed payments and an executor with state. The goal is 0.85 of the rate of the signature library alone.

All figures are from 32-core AMD EPYC (Zen 3, AVX2, no AVX-512) virtual machines.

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
signatures, about 80 ms and 4 MB. The testbed's bound uses the same batch length on the chain's own payments. Still larger batches
would lower that bound further on skewed chains, and were not tried.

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

The account cache is a set-associative table of its own, 49 bytes for each entry. A general cache would add its index and list links to each, and has no fixed size in bytes.

## Ordered execution

`scenarios/performance/signed_payments.toml`, seed 4711, 31 million payments, alternating runs on an idle machine that also ran the 50 peers.

| Design | Efficiency | Seconds | Ordered stage |
| --- | --- | --- | --- |
| One thread, jobs of 1,536 (62d7a88f) | 0.610, 0.633, 0.634 | 32.0, 29.2, 29.8 | 26 CPU seconds, so nearly saturated |
| Four partitions, jobs of 4,096, huge pages for the cache (2b3cd0b2) | 0.785, 0.761, 0.773 | 25.0, 24.9, 24.2 | 25 CPU seconds on four threads |

The three changes were not timed separately. From the threads' CPU times: the jobs and huge pages together saved 55 of 720 CPU
seconds in the parallel stage, and the partitions raised the busy cores from 26 to 30. I expected huge pages to halve the cost of the
ordered stage, and they left it at 0.8 µs for each payment.

Partitions need no scheduling or speculation. A payment names its amount, so while all earlier ones are valid, an account's
history does not depend on any other account. Each partition stops at its first failure, the earliest of those is the
verdict, and the rest is undone. A transfer is its own undo record, which also serves reorgs of unconfirmed blocks.

## What is left

Of 790 core-seconds in a run, the bound takes 610. The parallel stage uses 55 more for prefetching, the ordered stage 25, saves
and the rest of the node about 45, and 55 are idle or used by the peers. The state costs come from cache misses in three tables in
series. One table with software prefetching, whose slot the parallel stage passes on, is the next thing to try.

## The digest

A Merkle tree over the accounts would cost several hashes for each update, on the ordered path. The digest only has to show that
two ledgers differ, so it is a sum of one XXH3-128 hash for each account. It depends on the state alone and adds up across partitions.
