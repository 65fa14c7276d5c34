# 535: a liar's Hold stalled the clients of a relay

**Found by** the model tester of the fix for [267](267-peer-hold-ends-at-the-deadline.md), which caused it.

**Symptom.** A relay had an honest source, and a liar that sent Hold and was one block ahead. Its clients with a smaller depth, or on the Bitcoin protocol, stalled for as long as the liar led.
A liar's shallow fork with a Hold also stalled the relay itself, below blocks that both chains have.

**Cause.** The relay passed on its own commit limit, and withheld all bodies above it. It also counted an honest peer's confirmations only up to the fork.

**Fix.** A Hold has a second height, up to which a peer of the sender has the chain without a hold. Bodies are served up to it, and each client subtracts its own depth.
A peer's headers above the fork count too. A Hold is now passed on 16 times, because a path of 7 nodes exceeded 4.

**Considered and not built.** Passing on only the second height. A client would then commit up to it on the confirmations of held headers.

**A false stall.** One such header also made the relay and its clients report `header_unavailable` after 25 s, at the honest commit limit, and kept a new node from becoming `synced`.
The held block counted as due. It no longer does if the peers without a hold confirm all blocks but those by which a synced node may lag. A node that only holders supply still reports the stall.

**Tests.** `hold_of_a_liar_does_not_stall_a_node_at_the_honest_commit_limit`, `long_peer_hold_is_a_stall_unless_another_peer_confirms_nearly_all_blocks`, `hold_of_a_liar_withholds_no_block_that_an_honest_peer_has`, `blocks_that_a_relay_has_without_a_hold_confirm_lower_ones`.
