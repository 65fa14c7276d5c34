# 2132: a sidecar is ready while it withholds the tip from its full node

**Found by** a model tester on real processes.

**Symptom.** A sidecar with a `confirmation_depth` of 5 lists no peer, and a relay with one of 50 dials in. With a block every 3 s, it was ready in 50 of 50 polls, with its full node 45 blocks behind.

**Cause.** The withheld blocks counted as held ones. A synced node excuses 96 of those, and stalls only if one height stays unconfirmed for longer than a hold. Each commit started that time again.

**Fix.** Readiness compares the offer with the tip, whatever is committed. The full node must have been offered the tip of 5 s ago, and lack at most 16 blocks.

**Option not taken.** Ending the excuse for withheld blocks measures the lag in commits. After a heavy header, the work rule releases nothing while the tip grows, so that lag is 0.

**Tests.** `sidecar_is_synced_only_while_its_full_node_gets_each_tip_within_the_timeout`.
