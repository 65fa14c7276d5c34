# 482: a backfill to between 288 and 295 bodies renewed no client

**Found by** the model tester of the second fix for [476](476-client-keeps-old-service-bits.md). Release 0.3.0 has it too.

**Symptom.** With `retain_blocks = 288` and a depth of 6, a `litecoind` that had dialed during the backfill kept its old service bits, and stayed 42 blocks behind.

**Cause.** To ignore a count that varies around 288, a connection was replaced only from 296 bodies.

**Fix.** It is also replaced from 288, if that is at least 32 more than at its handshake.

**Failed attempt.** A growth of 8 as the only rule. Bursts of 8 blocks then closed the client of a node with 287 bodies twice.

**Limit.** A client that dialed at 257 to 287 bodies can keep its bits while the node has under 296.

**Test.** `backfill_to_exactly_288_bodies_brings_new_services`. `short_backfill_to_288_bodies_brings_new_services` is expected to fail.
