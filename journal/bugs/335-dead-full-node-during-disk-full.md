# 335: A dead full node is `synced` during `disk_full`

**Found by** a model tester of the clients and connectors.

**Symptom.** While the sidecar's disk was full, its killed full node stayed `synced` in the status and the metrics.

**Cause.** The sidecar polled only while its store was open, so the timer for an unanswered poll never started.

**Fix.** Without a store it still polls the tip, and compares that with the last offered block.

**Cost.** None known.

**Test.** `full_node_is_watched_while_the_disk_is_full`.
