# 2133: a block from a full node's inbound peer counts as mined (open)

**Found by** a model tester on real processes. Release 0.4.0 has the symptom too.

**Symptom.** A sidecar lists only its own full node, which never mines. An inbound peer of that supplies one block, and is cut off. The sidecar was still ready 40 s later, 50 blocks behind.

**Cause.** `has_mined_block` means only that the full node had a block first. The sidecar cannot tell where that came from.

**Tests.** None yet.
