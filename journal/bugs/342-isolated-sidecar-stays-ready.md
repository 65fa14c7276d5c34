# 342: An isolated sidecar stays ready

**Found by** the model tester of the clients and connectors. Release 0.3.0 has it too.

**Symptom.** 40 s after its only peer had gone, the sidecar was `synced`, and `/readyz` answered 200.

**Cause.** The connection of its own full node counted as a peer that has the committed block. As a witness of the time, it also hid `clock_behind`.

**Fix.** No inbound Bitcoin connection of a sidecar counts toward its state.

**Cost.** A sidecar needs an outbound or a native peer to be ready, even if its full node has ordinary peers.

**Test.** `sidecar_whose_only_connection_is_its_full_node_is_not_ready`.
