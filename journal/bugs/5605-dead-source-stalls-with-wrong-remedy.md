# 5605: a dead item of `sources` stalls a node, and the reason's remedies cannot work

**Found by** the tester of the hold. A node with one dead source and three honest peers said that no outbound peer had the block, and advised another item in `peers`.

**Cause.** The reason predated the rule that only `sources` confirm. The stall itself is intended.

**Fix.** On a signer or a node with `sources`, the reason is `BlockUnconfirmedBySources`. It names that list and counts its connected peers. The code is still `header_unavailable`.

**Test.** `majority::stall_names_the_sources_if_only_other_peers_have_the_block`.
