# 2132: a sidecar is ready while it withholds the tip from its full node (open)

**Found by** a model tester on real processes.

**Symptom.** A sidecar with a `confirmation_depth` of 5 lists no peer, and a relay with one of 50 dials in. With a block every 3 s, it was ready in 50 of 50 polls, with its full node 45 blocks behind.

**Cause.** Not traced. `find_due_height` counts the withheld tip, but the node stays ready for about 25 s after each commit.

**Tests.** None yet.
