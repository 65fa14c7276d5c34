# 9451: slow TLS clients of the API, beside other loads, exceeded the RSS bound

**Found by** the model developer of the store, on real processes, from a lead in 7107.

**Symptom.** A node with a budget of 64 MiB synced small blocks beside 380 TLS clients with unread `/status` replies, 100 streams, 20 readers, 90 peers and two unread anchors. In two alternating runs each, its peak RSS was 141 and 142 MiB against a bound of 128, and with the fix 122 and 117.

**Cause.** Each of up to 512 connections has over 50 KiB of buffers outside the budget.

**Fix.** The API takes at most 256, as it already did with the documented limit of 4,096 open files. Reserving the buffers was rejected: a full budget would then refuse probes.

**Test.** `high_descriptor_limit_allows_at_most_256_connections`, which needs a hard limit of over 4,800 open files to fail without the fix.

**Cost.** Keep-alive ends at 192 connections instead of 384. The slots for blocks and streams are unchanged.
