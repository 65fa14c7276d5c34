# 5104: an archive confirmed a block that the sidecar's full node had rejected

**Found by** the model tester of clients, on real processes.

**Symptom.** An engine's node listed a sidecar and, as the docs required for old bodies, a plain archive. It committed a block that paid its miner too much.

**Cause.** Any listed peer confirmed, and the config could not say which peers validate.

**Fix.** On a node without signers, a non-empty `sources` names the peers that confirm and vote. The others still supply bodies, challenge and take part in fork choice.
The documented setup has the sidecar there. A config with both in `peers` behaves as before, so it must be changed.

**Options not taken.** A flag by which a sidecar says that it validates is absent while the sidecar is down, which is when it matters.
Letting a pruned sidecar fetch old bodies for members removes the need for an archive, but not the fault of any other second peer.

**Cost.** A node without signers that has `sources` commits nothing above its checkpoints while they are all down.

**Test.** `only_sources_confirm_if_the_config_has_any`.
