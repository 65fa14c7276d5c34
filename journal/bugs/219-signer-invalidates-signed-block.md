# 219: A deceived signer invalidates a signed block on its full node

**Found by** a model tester of the clients and connectors.

**Symptom.** A new signer's only source had a lighter fork, while its `litecoind` was on the honest chain. Once it heard the
quorum, it called `invalidateblock` on a signed block. `litecoind` moved to the fork, and the signer committed that.

**Cause.** The sidecar took its offered chain for signed up to `signed_height`. That is the height of a signed block on any branch.

**Fix.** Only signed blocks of the main log overrule the full node, and nothing does during a `signer_conflict`.

**Cost.** None known.

**Test.** `deceived_signer_leaves_its_full_node_on_the_signed_chain`.
