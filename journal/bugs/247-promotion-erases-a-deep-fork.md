# 247: a reload that made a node a signer erased its deep fork

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** A node in `deep_fork` got `signers`, a key and `sources` by one reload. With the honest source down, it became `synced` and signed the lighter fork.

**Cause.** A reload applies the anchor before the key, so the node was a follower for one pass, and a follower drops its deep fork.

**Fix.** A node that becomes a follower keeps the fork, without a stall, until a quorum or a checkpoint covers its own chain. Any other role gets it back.
Reordering the daemon's reload would have left the same trap in the library.

**Test.** `deep_fork_outlives_a_reload_that_adds_the_signers_before_the_key`.
