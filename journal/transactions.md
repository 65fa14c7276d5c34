# Transactions: from the full node to the network

`sendrawtransaction` on a sidecar's full node returned a txid, the status said `synced`, and the payment
never left the host: the sidecar was the node's only peer, and had turned transaction relay off.

## Where the sidecar gets them

The facts are from the source of `litecoind` 0.21.2.1.

| Option | Result |
| --- | --- |
| Turn `relay` on, and answer the node's `inv` | The node announces once. It repeats that after 10 to 15 minutes, and only until any peer has requested the transaction. A payment sent while the sidecar is down waits that long, and one that the sidecar held when it died is lost until a wallet repeats it. Not built |
| The `mempool` message | The node disconnects a peer that sends it, unless bloom filters or a permission are on. Not built |
| Only entries that RPC marks `unbroadcast` | Any local indexer that requests the transaction clears the mark, and listing it needs the verbose mempool. Not built |
| `getrawmempool` every 0.5 s | Chosen. The mempool is the durable queue, so there is no case for a restart or a reconnect. A transaction is announced again after 1, 2, 4, 8 and then every 16 minutes |

With an outbound peer of its own the node holds the whole network's mempool and broadcasts by itself, so the
sidecar stops. Inbound peers do not count: they may be local wallets.

A peer that already has a transaction never requests it, so "no peer has requested it" cannot be an alert. The
status counts peers that accept transactions instead. A peer in initial sync drops them silently, and shows
only by its fee filter.

## A member whose peers are all native

| Option | Result |
| --- | --- |
| Only report it | That is the usual follower, so most of a fleet could not pay |
| Each hop submits to its own full node | Validates at every hop, but a gateway without a full node, such as a signer, could not help. Not built |
| Send only to the members nearest to the network | One member that claims to be nearest swallows everything. Not built |
| Announce to every member with a route; hop counts serve only the status and the end of the flood | Chosen |

A member may be taken over, and a full node disconnects the sender of an invalid transaction. So only members
may send any, and theirs go to at most four Bitcoin peers. My first rule was "the newer half of the peers". It
cascades: while the victims are disconnected, older peers become the newer half. A peer now keeps its role, and
one is added every 5 s at most.

A taken-over member could also hide a payment with a wrong witness; see `512-payment-with-wrong-witness.md`.

## Memory and waste

A transaction is held for 30 s, in a share of 4 MiB, at a charge of at least 4 KiB. That is 30 transactions a
second, against about 7 for all of Bitcoin. A connection encodes one at a time, because one of 400 kB exceeds
the limit on its backlog.

Charging the parts as unrequested input was simplest, but the ledger disconnects a member after about 40 kB
of that. The relay reports what it discards instead.
