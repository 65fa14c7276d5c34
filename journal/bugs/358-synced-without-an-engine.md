# 358: a node stayed `synced` after the loss of its engine

**Found by** a model tester of the clients, in one sample; the model fixer of the commit path reproduced it.

**Symptom.** The node was ready for 5.1 s after its engine had gone, and for 0.3 s after one had returned empty.

**Cause.** `synced` lasts 5 s beyond the last moment at the tip, to cover the time of a commit. That also covered an executor whose
position was unknown.

**Fix.** The status is `syncing` while the executor is unavailable or its position is unverified. The node sees a closed socket within
its idle poll of 0.1 s. A signer's heartbeat keeps the 5 s, so that the restart of one engine does not affect its followers, and a
sidecar keeps its own rule for the full node.

**Cost.** Each restart of an engine makes the node unready for at least 0.25 s.

**Test.** `node_is_not_synced_once_its_engine_is_lost`.
