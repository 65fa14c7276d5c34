# 122: payments never left after the only Bitcoin peer restarted

**Found by** the model tester of the clients and connectors.

A member took that peer's slot, and the node stayed `synced` without it. The cause, the fix and the test are those of [258](258-restarted-peer-loses-its-slot.md).
