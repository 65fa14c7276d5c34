# 4002: on a growing chain, a node stayed with the pruned server behind a load balancer

**Found by** the model tester of regressions, on release 0.5.0.

**Symptom.** The node's only address led first to a pruned server, and then to two archives. With a block a second, it never dialed again, and stayed at height 0 with `body_unavailable`.

**Cause.** `replace_idle_connection` required 5 s without a delivery, and each new header counted as one. The test of that rule had a chain that did not grow.

**Fix.** In a stall for a body that no peer offers, a connection is idle if it is 5 s old and has no request in flight.

**Cost.** A node whose backfill has no source replaces one connection every 10 s on a fast chain too, as it did on a slow one.

**Test.** `address_is_dialed_again_if_its_server_sends_only_later_blocks`.
