# 515: A sidecar's first commit above its checkpoint waits for `confirmation_depth` bodies

**Open.**

**Found by** the model tester of the sidecar's fixes. It is a cost of the fix of [209](209-work-of-invalid-blocks.md).

**Symptom.** With a peer that sent two bodies a second, nothing was committed above the checkpoint for 51 s. Release 0.3.0 took 0.4 s.

**Cause.** A block is committed only once the full node has connected `confirmation_depth` blocks on top of it, and as much work
as any known rival chain has. That takes their bodies.

**No fix exists.** Until those bodies arrive, an honest chain from a slow peer looks the same as a few valid blocks below invalid ones.
`withheld_bodies_decide_which_branch_is_committed` runs both cases, which need different commits. Signed blocks do not wait.

**Test.** `first_commit_above_the_checkpoint_needs_no_further_bodies`, which is expected to fail.
