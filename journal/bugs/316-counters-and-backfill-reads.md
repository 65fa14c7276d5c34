# 316: reset counters, and false corruption during a backfill

**Found by** the model testers of the clients and of the store. A storage fault reset `counters`, and clients that polled during a
backfill made a healthy node report up to 6 corrupt blocks.

**Cause.** Each session had its own counters. A reader compared an earlier miss with a later commit record, by which time the body
had arrived.

**Fix.** The driver adds the totals of earlier sessions. A body counts as lost only if it is still missing between two commit
records that both require it.

**Cost.** One more index lookup for each read of a lost body.

**Tests.** `counters_survive_a_storage_fault` and `miss_from_before_a_commit_is_not_corruption`.
