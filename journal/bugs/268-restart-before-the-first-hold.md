# 268: a restarted client committed before its peer's Hold arrived

**Found by** the model tester of the fix for [257](257-holding-node-hides-its-chain.md), which caused it.

**Symptom.** A validator had stored the held headers and 5 bodies of a fork. After a restart it committed them at the end of the handshake, at round trips from 20 ms.

**Cause.** The claim is part of the handshake, and the Hold follows half a round trip later.

**Fix.** For a round trip and 0.5 s, a new peer confirms only the blocks whose bodies it offers. A holder offers no held ones.

**What remains** is part of bug 248. The Hold is not stored, so a client that restarts while its holder is unreachable commits those bodies.

**Test.** `restarted_node_waits_for_the_first_notice_of_a_holder`.
