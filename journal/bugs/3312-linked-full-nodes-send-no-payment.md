# 3312: two linked full nodes send no payment

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** Two full nodes that had added each other broadcast only to each other, and both sidecars were silent.

**Cause.** Any ordinary peer ended the broadcast of the sidecar.

**Fix.** The sidecar also announces an acknowledged payment that is still in the mempool after a minute. No message tells whether a peer reaches the network, so a report would need the same rule.

**Tests.** `acknowledged_payment_is_announced_beside_ordinary_peers_once_it_is_overdue`.

**Cost.** The sidecar's peers can recognize those payments. Direct payments are still not announced.
