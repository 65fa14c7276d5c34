# Sidecar: the full node as the executor

The first sidecar never heard from its full node. With 105 blocks that had valid proof of work and an
excessive coinbase, it committed 5 of them. Any loopback client moved its pruning height.

## Where it attaches

| Option | Result |
| --- | --- |
| Implement the `Executor` trait | The node would read and verify each body for the executor and again to serve it. The trait sees only blocks within the commit limit, and a rejection implies that the blocks before it were accepted. Not built |
| Send every block with `submitblock` | Twice the bytes as hex, one call at a time. Not built |
| A loop of its own on the executor's thread, with the same events | Chosen. The committer needed one change: a rejection may name any block and implies nothing about its ancestors, because a full node returns to its old branch |

## Finding a rejection

| Option | Result |
| --- | --- |
| `getchaintips` | Walks the whole block index, and cannot show a block that fails a context-free check: the node does not record those. A test with `bad-txns-vout-toolarge` covers the case. Not built |
| Ask only about the first unconnected block | It may be valid, with the invalid one above it. A test covers that too |
| After 0.5 s without progress, `submitheader` and `submitblock` for each unconnected block in turn | Chosen. Only known consensus reasons mark a block |

In the fleet demo, the `litecoind` sources disconnected every sidecar for relaying a liar's block before its
own full node had judged it. Bitcoin peers now get only connected blocks.

## Pruning

| Option | Result |
| --- | --- |
| Prune below the highest served block, minus a margin | Wrong: `litecoind` killed at height 1,500 restarts at height 0, because it writes its block index only once an hour |
| Wait 75 minutes and 17 further requests on one connection | Release 0.1.0. Any client counted, a reconnect restarted the wait, and the disk had to hold 150 minutes of sync |
| Prune what is connected, and fetch it again after a crash | Up to an hour of download for each crash. Kept only as the fallback |
| Force a flush with `gettxoutsetinfo` | Scans the whole UTXO set. Not built |
| Force it with `scantxoutset`, and abort the scan | Chosen. It flushes first, and names the flushed block. A test kills the node four times and finds every pruned block on its disk. Regtest scans end before the abort is due, so only a mock tests the abort |

The lead is an eighth of the disk, because the store also holds one lead of unflushed blocks and up to one
more in segments that were written out of order. It counts from the full node's tip. Counted from the
committed height, a lead below `confirmation_depth` blocks would keep the full node from the tip.

## Speed on fast peers

Behind the sidecar, `litecoind` ran at 0.8 of its speed alone. It stops polling a socket whose unprocessed
messages exceed 5 MB, and with no other peer to wake it, it resumes only at its next 50 ms timeout.

| Option | `unshaped` |
| --- | --- |
| Release 0.1.0 | 172, 208 and 214 MB/s |
| The same with `-maxreceivebuffer=64000` | 288 against 217 MB/s, in one shorter run on a loaded machine. That confirmed the cause, but operators would have to know it |
| At most 4.9 MB unacknowledged, with pings as acknowledgements | Chosen: 328, 300 and 305 MB/s, against 280, 227 and 235 MB/s alone |

Exempting the whole sidecar listener from bans took `hostile` from 50 to 60 s, because the flooding peer
reconnected after each violation. Only the address that a full node connects from is exempt.

## Headers ahead of bodies

A Bitcoin client takes every header as an offer of its body, so the server sent headers only up to
its last contiguous body. For a sidecar that defeats the purpose: a full node requests no block until
its best header has its minimum chain work, which on mainnet is nearly the whole chain. It would start
after the sidecar had finished, and a pruned sidecar would hold everything first.

| Option | Result |
| --- | --- |
| Document `-minimumchainwork=0` | The node then also lacks its assumed-valid header for most of the sync, and checks every script. Not built |
| Serve every header, and let body requests wait | A heavier branch whose bodies nobody supplies would occupy the node's 16 request slots. Not built |
| Serve headers up to the commit limit or the last body, whichever is higher | Chosen. A test starts `litecoind` with a minimum work far above the sidecar's last body |

## A fair baseline

The first comparison gave `litecoind` heights of 11 to 691 after 285 s on the hostile peers, which
would have been a speedup of 50 or more. Its log had 13,106 merkle failures in one run: the corrupt
peer chose heights deterministically, `litecoind` does not punish a `-connect` peer, and it asked that
peer for the same block forever. An automatic peer would have been disconnected, so this measured the
setup. With `is_transient = true`, it reached about 5,100.

`litecoind` also needs a tip less than a day old, or it asks only one peer for headers and so
downloads from only that one. `compare` sets the tip's timestamp.

## RPC faults

A full work queue answers with plain text, which was reported as a JSON error. Every error also made the
sidecar attach again, and a pruned one flushes to learn its position. But the last durable height stays true
whatever happens, and the next poll shows whether the node has lost blocks. So an error no longer detaches.

After a half-open connection, a call waited for its 30-minute timeout.

| Option | Result |
| --- | --- |
| A short timeout | A flush blocks calls for minutes, and each abandoned call keeps one of the node's 4 RPC threads or 16 queue slots. A long call would never finish. Not built |
| TCP keepalive | Does not see a proxy that keeps the connection and drops the data. Not built |
| Repeat the call on a second connection | That one may be lost too, which poses the same question. Not built |
| Ask `getrpcinfo` on a new connection whether the method is running | Chosen. It takes no lock, and the queue is first in, first out. A lost call is given up after 3 s |

## Minimum chain work

Headers up to the commit limit were not enough. If the minimum lies above it and the staging quota is full,
the node waits for headers and the sidecar for the node. In initial sync it now gets every offered header; the
objection under "Headers ahead of bodies" holds only once it is at the tip. Reading the code showed a second
cause: the sidecar announced only its last body, so headers that came after the download had paused were never
requested.

## Reindex

No RPC field says that the node is reindexing. It loads its mempool right after importing its block files, so
`getmempoolinfo.loaded` is false until then. The sidecar waits while that is so and the node is in initial sync.

My first version kept the durable height across the reindex. The test killed the node right afterwards, and it
had lost everything: a reindex discards what was flushed. The sidecar now takes a new position, with a flush.

## Old blocks for a node with a UTXO snapshot

| Option | Result |
| --- | --- |
| The backfill | It fetches everything from the requested height up, and pruning stops meanwhile. Not built |
| A repair of each height | The bodies would lie dead in the segments that hold the tip. Not built |
| A background request whose reply stays in memory | Chosen: 64 blocks of read-ahead, in an eighth of the budget |

`litecoind` cannot load a snapshot, so a test client makes the requests. My test for a block that no peer has
failed at first: the sidecar fetched it from the full node itself.

## Following a withdrawn quorum tip

A full node keeps the heaviest chain that it has seen, so the follower calls `invalidateblock`.

| Question | Answer |
| --- | --- |
| Roll back when the signers are silent? | No. An outage of the signers would take 288 blocks from every full node of the fleet |
| Roll back a node that has ordinary peers? | No. It would disconnect each peer that has the marked block. It is reported as `forked` |
| How to undo a mark | A list of marks in the store would be lost with a wipe, and the sidecar would then take its own mark for a verdict. Instead a follower calls `reconsiderblock` once before it believes `duplicate-invalid` |
| After either call | The sidecar closes the connection, because the node downloads only toward the heaviest header of each |

## How far testnet4 commits trail

`replay_testnet4` derives the difficulties from the timestamps in
[block-arrival-times-testnet4](https://github.com/bitcoin-data/block-arrival-times-testnet4), which end in September 2024.

| Heights from | At minimum difficulty | Median depth | Maximum | Median age |
| --- | --- | --- | --- | --- |
| 28,224 | 27% | 120 | 337 | 16 h |
| 40,320 | 57% | 232 | 378 | 29 h |
| 44,352 | 79% | 528 | 689 | 59 h |
| Modelled: a full block every 70 minutes, and minimum ones up to 2 h ahead | 87 to 88% | 804 to 880 | 1,011 | 116 to 131 h |

[Bitcoin Core's pull request 34420](https://github.com/bitcoin/bitcoin/pull/34420) gives 85 to 90% for January 2026. One
full block outweighs any run of minimum ones, so counting those would commit blocks that are then replaced. The
default stays.

## Replies that the full node drops

After a power cut, `litecoind` connects while it is still connecting the blocks on its own disk. It requests 16 blocks, drops the replies,
and never repeats those requests. Only the probes then advanced it, at 1.8 blocks a second, which gave commit gaps of 35 to 73 s.

| Option | Result |
| --- | --- |
| Reconnect when the import ends | Not built. The sidecar sees an import only while the full node is below its executed height |
| Reconnect after one probe of an awaited block | Not built. A slow disk would then cost a header sync each time |
| Reconnect after three such probes at consecutive heights | Kept. It depends on no cause |

## Replay after a crash

Beside an archive, `litecoind` was never asked to flush, so each power cut sent it back to height 0. With a cut every 13 s, four sidecars had commit
gaps of 33 to 36 s. A longer chain would never have finished.

| Option | Result |
| --- | --- |
| State it as a known failure | What we first did. But one crash after an hour of sync costs an hour without commits |
| Commit on the verdicts from before the crash | Not built. Those end a few blocks above the committed height |
| Flush while that takes under a twentieth of the time | Not built. A flush takes longer the more there is to write, so the interval would grow without bound on a real chain |
| Flush every 5 s | Not built. At the tip it would empty the coin cache after every block |
| Flush after 5 s in which the tip has risen, and at the sidecar's start | Built, and at first the default. On a chain with 2.9 million coins a sync took 153 to 194 s, against 127 to 140 s |
| The same after 15 s | 163 to 189 s. Fewer flushes write nearly as many coins |
| The same after an hour, with `flush_interval` for operators who prefer short gaps | **Chosen.** The replay stays a known failure |

I had expected the flush to close the audit's gaps, and had judged its cost on blocks without coins. Real power cuts then showed that `litecoind` syncs
its blocks and their index in a flush, but not its coin database. After a kill it started at the flushed height. After a cut it started at the
last state that a kill or the kernel had made durable, once at height 0 for ten cuts in a row, and connected the rest again from its own disk.
Pruning stays safe, since it needs only the blocks. Only the full node can fix the rest.

Each such replay also lost about 2.6 s, to the dropped replies of the section above.
