# 482: a backfill to between 288 and 295 bodies renewed no client

**Open in part.**

**Found by** the model tester of the second fix for [476](476-client-keeps-old-service-bits.md). Release 0.3.0 has it too.

**Symptom.** With `retain_blocks = 288` and a depth of 6, a `litecoind` that had dialed during the backfill kept its old service bits, and stayed 42 blocks behind.

**Cause.** To ignore a count that varies around 288, a connection was replaced only from 296 bodies.

**Fix.** It is also replaced from 288, if that is at least 32 more than at its handshake.

**Failed attempt.** A growth of 8 as the only rule. Bursts of 8 blocks then closed the client of a node with 287 bodies twice.

**Second fix.** It is also replaced from 288 if the first body is lower than at its handshake. Only a backfill does that; a count that varies with new blocks does not.

**Not built.** Replacing a connection once the count has been 288 for some seconds. A client that has the tip gets no claim, so the codec can see the count rise and never see it fall.

**Limit.** A client that dialed at 257 to 287 bodies keeps its bits if new blocks alone raise the count to under 296. Its two claims can equal those of a burst on a node that keeps fewer.

**Tests.** `backfill_to_exactly_288_bodies_brings_new_services` and `short_backfill_to_288_bodies_brings_new_services`. `short_growth_to_288_bodies_brings_new_services` is expected to fail.
