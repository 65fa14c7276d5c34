# 4002: on a growing chain, a node stayed with the pruned server behind a load balancer

**Found by** the model tester of regressions, on release 0.5.0.

**Symptom.** The node's only address led first to a pruned server, and then to two archives. With a block a second, it never dialed again, and stayed at height 0 with `body_unavailable`.

**Cause.** `replace_idle_connection` required 5 s without a delivery, and each new header counted as one. The test of that rule had a chain that did not grow.

**Test.** `address_is_dialed_again_if_its_server_sends_only_later_blocks` is expected to fail.
