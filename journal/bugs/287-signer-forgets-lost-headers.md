# 287: a signer committed and signed a lighter fork after a cut for corruption

**Found by** the model tester of the store. Release 0.3.0 has it too.

**Symptom.** A signer had stored 1,500 headers and committed about 100, below its checkpoint at 200. The headers from 1,049 were zeroed while it was stopped.
With only the source of a lighter fork up, it signed that fork up to 1,331, in 5 of 5 runs.

**Cause.** The fix of bug [269](269-cut-after-corruption-forgets-the-work.md) left signers to their sources' tips. The cut lowers the fork of such a tip, and
a tip that forks below a checkpoint or a signed block counts as excluded, although its chain may have that block.

**Fix.** A signer records the lost work like any other node. As in [284](284-shared-signature-ends-a-rewinds-wait.md), a signed block does not end that record.

**Cost.** The signer signs nothing until it has that work again. Removing the source of the lost chain does not end the wait; a checkpoint does.

**Tests.** `checkpoint_of_both_chains_keeps_the_work_that_a_signer_lost_to_corruption` and `signature_of_both_chains_keeps_the_work_that_corruption_removed`.
