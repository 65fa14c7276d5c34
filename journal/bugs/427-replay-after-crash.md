# 427: A sidecar commits nothing while its full node replays after a crash

**Open in part.**

**Found by** the project's own [audit](../audit-runs.md).

**Symptom.** Sidecars had commit gaps of 49 to 83 s. With the default settings, a crash could cost an hour.

**Cause.** A full node restarts from its last flush, and `flush_interval` was an hour by default, for speed.

**Fix.** The default is 5 s of connecting blocks. A gap may hold an interrupted flush, the restart, the replay and another
flush, so 15 s leaves little room, and it was [hardly faster](../sidecar.md#replay-after-a-crash).

One run each on a heavily loaded machine, with the chain of `tools/flush_benchmark.py` on a loop filesystem, and the fault at height 700:

| | Time to height 700, s | Gap after `kill -9`, s |
| --- | --- | --- |
| 0.3.0 | 59 | 63.1 |
| 5 s | 92, at twice the load | 2.5 |

**Power cuts.** On that chain, a cut gave gaps of 57.5 and 6.6 s. On a chain with few coins, as in the audit, `litecoind` came back with
over 800 blocks on disk and no coins, in 3 of 3 runs: a flush does not sync the log of its coin database. It connected every block
again, and twice dropped the sidecar's replies meanwhile. The sidecar now syncs that log itself, if it lies beside the cookie.
`litecoind` then started at its last flushed block, in 3 of 3 runs. `syncfs` was not built: it would also wait for other programs' writes.

That missed a sidecar with a password, or with the cookie elsewhere, and Bitcoin Core's second database after `loadtxoutset`. It now also looks beside the log
that `getrpcinfo` names (`flush_syncs_the_coin_database_without_a_cookie_beside_it`). It still needs the permission to read those files.

**No fix exists** for a wiped or reindexing full node, which must connect the whole chain before the next commit. Take two chains that differ only in whether
the next block spends an existing coin. Only the lost state tells them apart, so a sidecar that commits one in time commits the other. Signatures do not help:
a signer need not have a full node.

**Cost.** A first sync takes about a third longer: 153 to 194 s against 127 to 140 s in the earlier benchmark.

**Tests.** `default_leaves_a_killed_full_node_a_third_of_the_commit_gap_to_replay` and `flush_opens_the_log_of_the_coin_database_to_sync_it`.
`commits_go_on_while_a_wiped_full_node_syncs_again` is expected to fail.
