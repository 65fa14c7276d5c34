# K8: a killed full node mines a replaced payment

**Open in part.**

**Found by** a model reviewer of the records; the model tester of the sidecar showed it on real processes.

**Symptom.** After A(x), B(x, y) and C(y), a kill makes the full node load A from `mempool.dat`. It mines A beside C.

**Cause.** The full node writes that file only at a clean stop. It can mine, or relay to ordinary peers, before the sidecar runs. Once the mempool has C, it refuses the replay of B that would evict A.

**Fix.** If a payment replaces another, the endpoint calls `savemempool` before it acknowledges. Each poll does so for direct replacements, and after a replay has evicted such a payment.
The first fix exempted a payment with a current conflict, which left [6101](6101-current-conflict-skips-the-mempool-save.md).

**Tests.** `killed_full_node_does_not_mine_a_replaced_payment` and `payment_that_direct_payments_have_replaced_leaves_the_mempool_file`. The tests that need an old file now restore it before each start.

**Cost.** One write and sync of the mempool for each replacement.

## Open: the full node's wallet has the replaced payment

A wallet submits A when it is loaded, which the full node does by itself at a start. No call removes a transaction from the mempool.
Only `abandontransaction` stops the wallet. The sidecar has no credentials for a wallet, and the wallet may not be loaded. An abandonment before C is committed would also free the coin of a payment that a block can return ([5502](5502-abandoned-payment-is-replayed.md)).
The same remains if the mempool has refused B, if the full node forbids `savemempool`, or if a power cut undoes the rename of the file, whose directory the full node does not sync. The sidecar broadcasts A in none of these cases.

**Attempts.** Two calls leave a durable state in the full node that can stop A. Each was made on `litecoind` after C and before `savemempool`. The full node was then killed, started with its wallet, and mined a block.

| Call | Runs | A in the mempool | A mined |
| --- | --- | --- | --- |
| None | 5 | 5 | 5 |
| `prioritisetransaction` with a large negative fee | 5 | 2 | 0 |
| The same, with `-persistmempool=0` | 1 | 1 | 1 |
| `abandontransaction` | 5 | 0 | 0 |
| The same, while the wallet is unloaded (error -18) | 1 | 1 | 1 |

The wallet races with the load of `mempool.dat`, which has the negative fee, so A can still enter the mempool. That fee also makes the mempool refuse A when a block or its client returns it.
The fees add up, and `litecoind` has no call that reads them, so after a kill the sidecar could not undo its own exactly.
The abandonment works only for a loaded wallet that the client's credentials reach, and is 5502: A stays valid, and the wallet shows it as abandoned, so a client pays again while a block can still have A.
With the wallet unloaded and `-persistmempool=0`, neither call helps, and the full node mines while the sidecar is down. So no sidecar can fix it.

**Test.** The expected failure `wallet_of_a_killed_full_node_does_not_return_a_replaced_payment`.
