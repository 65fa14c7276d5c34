# 209: The work of invalid blocks confirms the blocks below them

**Found by** the model tester of the Bitcoin connectors.

**Symptom.** A new sidecar committed the one valid block of a liar's fork, and stalled with `deep_fork`. Synced signers committed
and signed a tip that had 105 invalid blocks on top, and a one-block reorg then stopped them all.

**Cause.** The work rule counts headers, and the sidecar committed every connected block within the limit.

**Fix.** The sidecar reports the full node's highest connected block by its hash. Above checkpoints and signatures, a block is
released only if the depth check also passes at that block. The checks of rate, age and anchor still use the headers, since an
old connected block would fail them. Commits now depend on bodies above the limit, so those are scheduled as urgently, a missing
one is reported as `body_unavailable`, and they do not count against `staging_quota`. The next body fits whatever the quota.

**Not built.** Withholding only the acknowledgement, in the executor's thread. The block would still be released, and the
coordinator would take the wait for a busy executor and search for no other peers.

**Cost.** The first commit above the last checkpoint waits for `confirmation_depth` further bodies, which can take more than
30 s. A header whose body is withheld pauses commits at once, not `confirmation_depth` blocks later.

**Other executors** are bug [220](220-work-of-invalid-blocks.md). They give a verdict only by executing a block, which is irreversible, so the confirmations
of the next block are always unjudged. An engine would need speculative execution, which its protocol lacks. The
built-in executor's checks need no state and could run ahead, but every node would then pay the cost above. On Bitcoin it would gain nothing:
that executor checks one rule, and a liar can break any other. Not built.

**Test.** `work_of_invalid_blocks_confirms_nothing`.

## The first fix was incomplete

A model tester of that fix gave a fork 105 valid blocks and then 60 invalid ones, beside 150 honest blocks. The sidecar knew both
chains, and committed five blocks of the fork: they had their depth, and invalid work still decided which branch was heaviest.

**Fix.** Nothing above the fork of a verified, anchored rival is confirmed until the valid chain has the rival's work.

**Cost.** A lighter fork pauses commits until the full node has connected as much work, and the disk holds those blocks.

**Limit.** A rival counted only once its headers were verified ([244](244-lighter-claim-is-not-proven.md)), and while a connected peer had it ([239](239-restart-forgets-a-rival.md)).

**Test.** `valid_prefix_of_an_invalid_branch_is_not_committed_beside_a_heavier_chain`.
