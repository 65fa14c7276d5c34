# 110: A payment never leaves while the status shows no problem

**Found by** the model tester of the Bitcoin connectors.

**Symptom.** In two setups a payment was in no other mempool after 75 s, and `transactions.detail` was null:
(a) the full node's own outbound peer was in its initial sync; (b) four of a gateway's twelve Bitcoin peers connected first
and requested nothing.

**Cause.** (a) The sidecar counted a peer of the full node by `relaytxes` alone. A peer in initial sync sets that flag, and shows
only by its fee filter. (b) A member gives other members' transactions to four *exits*, and an exit kept its role until it disconnected.

**Fix.** (a) `minfeefilter` gets the threshold that the sidecar applies to its own peers. (b) While a member's transaction is held,
the oldest exit is replaced every 5 s from a queue of all Bitcoin peers, which a new connection joins at a random index. One
announcement reaches seven peers, and each repetition three more.

**Not built.** Replacing only exits that request nothing: a peer can request a transaction and discard it. Giving a vacancy to the
newest connection, as before: exits could keep the role by reconnecting. Spreading faster while no exit disconnects: an exit that
has rejected a transaction does not request it again, so an invalid one would reach every peer.

**Cost.** A member that was taken over can now make each Bitcoin peer of a gateway disconnect in turn, one every 5 s, where it could
reach only the same four. If *every* peer discards transactions, the status still shows no problem: a peer that already has a
transaction does not request it either.

**Tests.** `peer_in_initial_sync_takes_no_transactions` and `forwarded_transaction_reaches_every_bitcoin_peer_in_turn`.
`invalid_transactions_of_a_member_cost_one_bitcoin_peer_in_each_interval` bounds the cost.
