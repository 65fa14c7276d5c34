# 487: the record of a stale tip outlived the checkpoint that selected another chain

**Found by** the model tester of the fix of bug [297](297-invalid-chain-ends-a-rewinds-wait.md), which caused it. No release has it.

**Symptom.** After an ordinary reorg at 1,000 and a rewind to 500, a checkpoint at 521 of a lighter chain that forks at 520 left the node in `header_unavailable`.

**Cause.** The checkpoint ended the record of the removed chain. That of the stale tip kept its fork at 999, and had no sample at 521.

**Fix.** A rewind gives each lighter branch of the removed chain that chain's fork height. A heavier one keeps its own, as in [617](617-second-rewind-keeps-the-first-fork-height.md).

**Cost.** A checkpoint that is taken as the operator's choice against the removed chain now ends those records too.

**Test.** `rewind_lowers_the_fork_of_a_lighter_branch_of_the_removed_chain`.
