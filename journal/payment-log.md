# The payment log

Release 0.4.0 saved the mempool just before each rollback. It lost what arrived during the save, exceeded its quota, or was unsaved at a kill (bugs
125, 128 and 375), and a kill of the full node lost the whole mempool. No RPC call lists and disconnects under one lock, so the sidecar must have a payment before its sender is answered.

## Decisions

| Question | Chosen | Rejected, and not built unless stated |
| --- | --- | --- |
| Log before or after the full node's answer | After. Only authenticated, valid payments reach the disk, and the client still waits for the sync | Before: anyone could fill the disk, and each refusal needs a second record |
| Storage | One append-only file on the store's `FileSystem`, whose fault injection then tests it. The index is in memory | An embedded database: no index in memory, but several pages for each sync |
| When is a payment mined | When a committed block of the sidecar's own store has it | The reply to a resubmission. `litecoind` answers -27 only while an output is unspent, and otherwise -25, as for a missing parent |
| When to replay | Whenever a listing lacks a logged payment that no block has | After a known rollback: a failed reorg and a restart leave the tip unchanged |
| A failed write | HTTP 503 without JSON | A JSON-RPC error, which a wallet takes for a rejection, although the mempool has the payment |
| ZMQ | `rawtx` with `sequence` | `rawtx` alone also carries every transaction of every block |
| `maxburnamount` | A call with an empty transaction tells whether the parameter exists | The version number: it needs another whitelisted method |

## Wrong guesses

- I let whatever the mempool has replace its conflicts in the log. But a killed full node loads an old `mempool.dat`, so an original would have deleted its acknowledged replacement.
  Only the endpoint replaces now. Otherwise both stay, and the one that the mempool refuses as a conflict is removed.
- I expected polling to make the saving of mined ancestors needless. A parent that was mined between two polls was lost in a test, so that step is back.
- I expected a separate thread to end bug 488. With 3 s for each call, no commit came within 30 s until a due flush was moved behind it.
- I kept a short wait for one more listing before a rollback. Without it, wallets that still call the full node would lose up to 250 ms of payments, more than with 0.4.0.

## The sidecar's own full node as its peer

Comparing addresses fails behind a proxy or NAT. Disconnecting such a peer would break a full node that has ordinary peers and is the sidecar's source. So each dialed connection has
a tag that `getpeerinfo` shows, and counts only after that lookup. Two sidecars that list only each other's full nodes are not recognized.
