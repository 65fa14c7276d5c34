# Sidecar: when a block may be pruned, and which headers the full node gets

## Pruning

The sidecar must never drop a block that its full node has yet to fetch. The peer protocol has no
acknowledgement, so the node's position has to be inferred.

| Option | Result |
| --- | --- |
| Prune below the highest served block, minus the node's window of 1,024 and `retain_blocks` | The first version. It passed a test with a second chainsync as the consumer, and is wrong: `litecoind` killed at height 1,500 restarts at height 0, because it writes its block index only once an hour. No fixed margin covers an hour of sync |
| Ask the node over RPC | Needs credentials, and `getblockcount` is the height in memory, not on disk. Forcing a flush with `gettxoutsetinfo` scans the whole UTXO set. Not built |
| Prune what was served more than a flush interval ago | Wrong when the node is down or idle in between: it writes the index only when it connects a block, and a restart resets its timer. Not built |
| Require the interval and 17 further requests on the same connection | Chosen. The connection identifies the process, and the 17th request shows that one of the 16 in flight was processed |

The state is one timestamp and one height in the connection, so a restart of either side resets it
without any code, and nothing is stored. The price is disk: up to two intervals of the node's
progress stay unpruned.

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

## No backpressure

The sidecar downloads at its own pace. The question was whether that can lose blocks or grow memory.
It cannot: the lead is on disk, a connection's request queue has a fixed limit, and the retained
height starts at 0. With no full node at all, `retain_blocks = 10` and a 64 MiB budget, a sidecar
synced 2 GB with a peak RSS of 69 MB and pruned nothing.

A limit on the lead was not built. The default is an archive, which stores everything anyway. A pruned
sidecar must also hold up to two flush intervals of the full node's progress, which no limit on the
lead bounds.
