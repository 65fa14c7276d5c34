# 267: a client's deadline ended its peer's hold

**Found by** the model tester of the fix for [257](257-holding-node-hides-its-chain.md), which caused it.

**Symptom.** A validator had 5 bodies of a fork that its archive held. It committed them after 21.4 s, while a restart or a contest kept the archive holding.

**Cause.** A peer's hold ended at the client's own deadline.

**Fix.** It lasts as long as the peer's, and beyond a disconnect (`peer_holds.rs`). Three things bound it instead: a hop count ends it among nodes that list each other,
a dispute never holds a released block again, and it ends when the holder falls back to a lighter chain.

**Cost.** A node whose only suppliers hold waits as long as they do.

**Tests.** `peer_hold_lasts_beyond_the_deadline_and_an_echo_of_its_headers`, `nodes_that_list_each_other_do_not_keep_a_hold_alive`, `peer_hold_ends_when_its_holder_rejects_the_chain`.
