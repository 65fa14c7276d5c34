# 319: Skeleton replies bypassed `upload_rate`

**Found by:** the model tester of the wire protocols. The same for Bitcoin's `getblocks` was a lead from reading.

**Symptom:** One inbound client drew 29 MB/s of Skeleton replies from a node with `upload_rate = "100kB/s"`, and `served_bytes_total` stayed 0.

**Cause:** Only payloads took turns under the limit, in the driver. A skeleton is a control frame, which the connection encoded as soon as it was loaded.

**Fix:** The connection takes turns for a skeleton before it encodes it, and counts its bytes as served. `getblocks` is answered by the same reply, so it is covered.
Every other control reply is no longer than its request, and is charged as waste.

Pacing the whole control buffer was rejected without a trial: it would put the node's own requests behind the limit, which is bug 411.

**Cost:** A hash is charged 36 bytes, as on Bitcoin, so native skeletons get at most 89% of the limit.

**Test:** `upload_limit_covers_skeletons`.
