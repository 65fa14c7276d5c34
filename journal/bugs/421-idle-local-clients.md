# 421: Eight idle local clients lock the full node out

**Found by** the model tester of the Bitcoin connectors.

**Symptom.** With eight other local connections open, a restarted full node was refused. Commits stopped, and the stall advised `connect=`.

**Cause.** The listener has eight slots for loopback clients, whose connections never time out, and refused a ninth.

**Fix.** A ninth replaces the oldest connection that is not the full node's. The sidecar can tell which that is since the fix of
[210](210-unconnected-blocks-served.md).

**Not built.** Evicting the longest idle client: at the tip, that is often the full node.

**Cost.** More than seven other local clients replace each other.

**Test.** `idle_clients_neither_lock_out_nor_replace_the_full_node`.
