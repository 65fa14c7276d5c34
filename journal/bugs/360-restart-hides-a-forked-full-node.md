# 360: A restart makes a sidecar with a forked full node `synced`

**Found by** the model fixer of the sidecar, from a single `synced` sample that a model tester had seen.

**Symptom.** A signer reported `forked`. After a restart it was `synced` and ready for seconds, with its full node still on the fork.

**Cause.** A full node may lag for 5 s, and be on a fork for 3 s, so that a new block or an ordinary reorg does not make it unready. Both periods began again at
a start. The first offer is the committed block, which a forked full node has too.

**Fix.** After a start of either process, the sidecar is `synced` only once a poll has found the full node exactly at the tip of a synced sidecar, or both periods have passed.

**Wrong guess.** That a full node which only lacks the last block shows it too. The commits then wait for that block, so the sidecar is not synced.

**Cost.** Readiness comes up to one poll later, or 5 s if the full node is on a tied branch or blocks never pause.

**Test.** `restart_does_not_make_a_forked_sidecar_synced`.
