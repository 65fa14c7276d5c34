# 2004: a rewind kept the height of a peer's hold

**Found by** the model tester of the fix for [278](278-holder-outage-ends-a-peer-hold.md).

**Symptom.** A node was rewound during a peer's hold above height 1,049. It later committed a fork that was held above 200, and made its relay do so.

**Cause.** The saved height belonged to the removed chain, and took precedence over the new notice.

**Fix.** A restored hold releases nothing above the stored commit limit, which a rewind lowers.

**Cost.** After a restart, blocks between that limit and the saved height wait for a peer.

**Test.** `peer_hold_from_before_a_rewind_releases_no_block_of_another_chain`. The original script commits the honest chain.
