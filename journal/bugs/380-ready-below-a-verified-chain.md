# 380: a rewound node was ready below a chain that it had verified

**Found by** a model tester of the operator's tools, on real processes. Release 0.3.0 has it too.

**Symptom.** A node was rewound from 594 to 580, and its only peer had exactly 580 headers. It was `synced`, although it still required the work of 600.

**Cause.** Without signers, a missing heavier chain only explained a stall. With no header above the commits, nothing was due, so there was none.

**Fix.** While such a chain stops commits, the node does not have the tip. It stalls with `header_unavailable`.

**Cost.** None is known.

**Test.** `rewound_node_stalls_beside_a_peer_at_the_height_of_the_rewind`.
