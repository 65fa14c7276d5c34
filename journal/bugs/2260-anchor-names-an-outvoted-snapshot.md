# 2260: an exported anchor named a snapshot that the quorum contradicted

**Found by** a model tester on real processes.

**Symptom.** One signer's engine had diverged. `anchor export` on it named its snapshot, and a new node with that anchor and a correct engine became ready with wrong balances.

**Cause.** The export ended at the signed block, but named every snapshot of the node's own executor. An anchor overrules the signers.

**Fix.** With signers, it names only the snapshots that the node would itself accept, by the same function. Leaving out only contradicted ones was rejected:
the other signatures may not have arrived yet, and one stolen key could suppress every snapshot.

**Test.** `follower_starts_from_the_snapshot_of_a_quorum_and_no_signer_signs_a_copy`.
