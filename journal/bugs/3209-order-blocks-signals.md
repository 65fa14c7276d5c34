# 3209: an order that could not become durable blocked every reload and SIGTERM

**Found by** the model tester of commits.

**Symptom.** With a corrupt committed header and no peer, `remove-chain-record` never returned. The reload that would have added a peer was not applied, and SIGTERM had no effect.

**Cause.** The daemon awaited the order inside its signal loop, and no commit record is written while that header is unreadable.

**Fix.** A task waits for the record, and answers "try again" after 5 s. SIGTERM and SIGINT are selected outside the loop of orders and reloads, so they end any wait in it.

**Test.** `order_that_cannot_become_durable_delays_no_reload_and_no_stop`.
