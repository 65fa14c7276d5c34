# Checks of releases 0.5.0 and 0.6.0: old stores, upgrades, fuzzing and changed tests

All runs had a machine that other jobs overloaded, so times are upper bounds. Those of 0.5.0, which are the sections before "All reproductions on 0.6.0", had four cores.

## Stores and configs of earlier releases

The fixtures of the `store_format` tests are small and were closed cleanly. `tools/test_old_stores.sh` lets the real binaries write the configs with `init`, and kills them near
height 900 of 2,000 blocks of 100 kB. The new build must report at least the old height, and serve each retained block without a peer, byte for byte like a reference node. It then syncs to the tip, is compared again, and passes `verify`.

| Commit | Release | Stores, each on a native and a Bitcoin chain | Result |
| --- | --- | --- | --- |
| `168a85a` | 0.1.0 | Archive, pruned | 4 of 4 |
| `0248ade` | 0.2.0 | Also a signer and a follower | 8 of 8. The signer's config needs `sources`, as the steps of 0.3.0 say |
| `fe213c1` | 0.3.0 | The same | 8 of 8 |
| `d979c56a` | 0.4.0 | The same | 8 of 8 |

No sidecar's store was among them.

## Upgrades from 0.4.0

`tools/test_upgrade.sh` had no signed fleet on a Bitcoin chain, and none whose signers have a chainsync node as their source, which the changelog upgrades last. Both are added.

| Fleet | Runs | Longest gap between commits |
| --- | --- | --- |
| 12 nodes, half of each release | 2 | 1.47 s |
| 12 nodes without signers, upgraded in turn among liars, pauses and a partition | 2 | 2.73 s |
| 3 signers, then 9 followers, likewise | 2 | 4.23 s |
| The same on a Bitcoin chain | 1 | 2.08 s |
| 3 signers, a follower, then the signers' source, at 5 blocks a second | 1 | Not sampled. After each restart, every node committed 20 more blocks within 6 s |

## Fuzzing

Each of the 15 targets ran for 2 minutes or more, without a sanitizer and with debug assertions. Five are new:

| Target | Runs | Note |
| --- | --- | --- |
| `store_files` | 98,000 | Builds a store for each input. With corrected checksums it checks only for panics |
| `http_api` | 291,000 | Paths, queries and dry runs of orders, against a whole daemon |
| `payment_log` | 172,000 | Also the files of 0.4.0. At first 4 runs a second: the reader scans the 2 MiB of preallocated zeros byte by byte |
| `zmq_notifications` | 2.4 million | Messages, not the transport |
| `ledger_chunks` | 9.8 million | Against a model of the format |

`native_codec` had 5.6 million runs on the final code, with its assertion for [2230](bugs/2230-hello-with-a-corrupt-length.md), and `bitcoin_codec` 3.7 million.

There was one find. If the payment log's file ends inside a record, within a page, and the missing bytes are all zeros, the record is skipped at one start and is intact after the next write has extended the file.
That record was never synced, so no acknowledgment depends on it, and the log writes whole pages into preallocated space. The log is unchanged, and the target now pads its file to whole pages.

## The reproductions of the bugs of 0.3.0

The 142 scripts ran at `906ce291`, and 132 passed. None of the other ten shows a new bug:

| Bug of the script | Result |
| --- | --- |
| 217, 508 | Still open, as documented |
| 106, 101, 315, 402 | The same result with release 0.4.0: a shell's `>` empties the file, or the script's trigger no longer occurs |
| 202, 314 | They pass with the audit's library of 0.4.0. With today's, which negotiates checksums, their raw frames are corrupt |
| 303 | The follower learns the signers' addresses, and so bypasses the script's partition. It passes with `member_discovery = false` |
| 105 | The script waits for a commit limit that its only peer, which has no bodies, apparently no longer confirms. It does not reach its check |

An earlier run had five more failures, which showed that the first fix of [2230](bugs/2230-hello-with-a-corrupt-length.md) refused peers that follow the protocol's reference. No test in CI had such a peer left.

At `f2f1a666`, with the audit's library of 0.4.0, 26 of the 27 scripts about wrong commits passed; the other is 217.

Ten profiles of the simulator passed 150 fresh seeds each at `4b475dd0`: `mixed`, the six with forks, `quarter-rate`, `follower` and `signers`.

## The demo and the guides

From a clean clone, `scripts/demo` built in 132 s and passed in 44 s. It now executes signed payments, so it is not comparable with the demo of 0.4.0. That older workload, 3 GB from 50 peers, ran alternately on three seeds:

| Build | Time to the tip | Efficiency | Peak RSS |
| --- | --- | --- | --- |
| 0.4.0 | 47.6, 46.1, 48.3 s | 0.987, 0.989, 0.984 | 199, 211, 280 MB |
| 0.5.0 | 47.7, 46.1, 48.3 s | 0.985, 0.988, 0.984 | 299, 282, 321 MB |

Samples of the RSS every 0.15 s, on 400 blocks at 1 Gbit/s, show where the higher peak comes from. Up to the tip, both releases have about 130 MB. The testbed then reads the stored blocks back,
and 0.5.0 grows to 319 MB, most likely in its cache of reads for clients. The time beyond the bound was equal in eight alternating runs of that chain: 0.27 to 0.44 s for 0.4.0, and 0.29 to 0.42 s.
In the simulator, the main job's efficiencies on eight seeds differ by at most 0.002, at 1 and at 10 Gbit/s.

With the installed binaries, outside the clone, these parts of the guides worked as written: the test chain, the export of an anchor, the fleet's rehearsal, and tokens with TLS,
with another port and host name. For the public presets only `init` ran, and for two of them `config check`. The systemd steps, the import of block files and the replacement of a validator were not run.

## Tests that changed since 0.4.0

A model that had written none of them read each commit that changed or removed a line in 16 test files: the core's confirmations, the store's damage, the sidecar's payments and pruning, the native codec, snapshots, the ledger's crash recorder, and the export.

| Change | Verdict |
| --- | --- |
| A new message shifted a list, so the limit of a lease answer's path fell out of `counts_above_their_limit_are_violations` | Restored |
| With checksums, malformed payload frames got their id and a second Hello its content. Nothing checked any longer that five bytes suffice without checksums | Restored as its own test |
| The cases of a snapshot without a matching checkpoint left `snapshot/tests.rs` | The core's `local_snapshot_needs_a_checkpoint_with_its_id_and_its_block` has them |
| `committed_payments_from_an_old_mempool_file_do_not_stay_in_the_log` no longer restarts the sidecar | It also passes with the restart, in one run |
| The test of a failed write and read of `transactions.json` is deleted | So is that file. The log has seeded disk faults and a test with a full disk |
| Tests of bugs 125, 128 and 375 send through the endpoint, and that of 533 removes the chain record | They test the documented remedies. A payment that is sent directly to the full node has no such guarantee |
| A full node beside another source no longer confirms its mined blocks, and two tests expect that | The rule changed (2103), and became stricter |
| The crash recorder can keep renames atomic | Off by default, so the earlier tests have the same images |

## All reproductions on 0.6.0

The 273 scripts for the bugs of 0.3.0 and 0.5.0 ran at `df5dd19d`, six at a time on 15 cores, and 262 passed unchanged. None of the other eleven shows a regression.
A script detects one symptom, so a pass does not close a bug: that of 509 passed.

| Bug of the script | Why it did not pass | Adaptation, with which it passes |
| --- | --- | --- |
| 217, 508 | Still open, as documented | None |
| 101 | As with 0.5.0, no power cut reverts the rename that it needs, so it checks nothing | None |
| 201, 211, 506 | Their setup expects a commit limit within 20 s, while half or more of the listed peers are down or behind. That now waits 24 s for a [majority](majority.md) | 40 s for the setup. The checks keep their limits, and the gap of 506 is 21 s |
| 601 | Its proxy drops every RPC batch, so no payment was announced | The proxy passes each method of a batch to its handler |
| 3401 | An emptied segment directory is refused at the start | The new disk gets another path, as the error says |
| 3410 | It expects one file in `tails/`, which now also has a pack | It truncates the `.headers` file |
| 3502 | The order is refused on both nodes, and names a checkpoint at height 41 | It repeats the order with that checkpoint |
| 3902 | The signer had only the snapshot at height 400, probably because that was still being written at 800 | The signer stops after its first snapshot |

While the proxy of 601 dropped the batches, the sidecar was ready and logged nothing for the 6 s that were inspected, although it relayed no payment of its full node. That is bug 9354.

## The release candidate of 0.6.0

No product code has changed since `7ccdd108`, on which these ran. A model that had written none of the code made all but the first.

| Check | Result |
| --- | --- |
| The 273 reproductions, with the adaptations above | 270 pass. 217, 508 and 101 are as above. A stray variable broke 31 of the 34 scripts of the clients, so those 34 ran again |
| A ledger fleet and the example clients under faults, six runs | No violation in 228,828 lookups and 1,091,878 stream records. This checker has no test with injected defects |
| Payments under faults, six runs | No violation in 12,513 calls, with 8,599 acknowledgments |
| `tools/audit/run_faults.py`, four runs | No violation, with 3,728 payments |
| `tools/test_old_stores.sh` with 0.4.0 and 0.5.0 | Passes |
| `tools/test_upgrade.sh` with 0.5.0 | Every step passes. Its exit trap then failed on a finished job (9981), which is corrected |
| Payment logs of 0.5.0, three seeds | The same replay of 881 payments |
| A ledger, snapshots and a mirror of 0.5.0, four runs | They open whole. An earlier run failed a check that wrongly forbade a newer snapshot after a kill |

Those fault runs have no mined fork, clock fault, stolen key, torn write, token, TLS, rewind, ZMQ or remote mirror. They left these leads, which nobody has traced:

- Beside ordinary peers, two runs ended with 19 and 11 payments that were still logged and unmined. The checker found no acknowledged payee unpaid, so they were probably direct payments, which a sidecar does not announce there.
- Readiness dropped briefly just after a start in two runs, and one slow stream was cut at a reorg.

## A restore's test with too little time

`restore_beside_an_older_mirror_names_the_corrupt_body_of_the_newer_one` once passed the 60 s of its harness, at a load of 220. It takes 55 s by design: 24 s for a majority, and then 30 s without progress.
In that run the mirror reconnected 5 s after the commit and supplied later bodies, which count as progress. The test now waits for the commit and for the exit separately, 60 s each.
It asserts the same exit status and message, but no longer bounds the sum, for which the manual promises nothing.

## A flush's test with a race

`killed_full_node_of_an_archive_starts_from_its_last_periodic_flush` once found its full node at height 200 instead of 234, under load. It killed the full node as soon as the blocks were committed,
but by design their commit precedes the flush that they make due. It now first waits for the metric `durable_height` to reach the commit, and keeps its assertion. With an interval of an hour, it fails.

## A restore's test with one of two true messages

`restore_of_a_follower_from_a_damaged_mirror_does_not_blame_the_anchor` once failed, because the error named the missing pack. The mirror reconnects about every second, and the message depends on whether it is connected at the timeout.
The test now accepts that pack's name too, and also requires that the message does not mention the anchor.
