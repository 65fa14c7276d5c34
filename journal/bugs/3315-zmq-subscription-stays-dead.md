# 3315: the ZMQ subscription stays dead after a power cut

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** The old connection stayed open and silent, and a published payment was lost.

**Cause.** Only a new address restarted the subscription.

**Fix.** Each new connection of the full node to the sidecar does. The old subscription ends half a second later, so that a reorg loses no notification.

**Tests.** `sidecar_subscribes_again_after_a_restart_of_the_full_node`.

**Cost.** None.
