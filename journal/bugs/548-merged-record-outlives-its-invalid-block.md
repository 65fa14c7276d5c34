# 548: a merged chain record outlived its invalid block

**Found by** the model tester of the fix of bug [297](297-invalid-chain-ends-a-rewinds-wait.md), which caused it. No release has it.

**Symptom.** A liar replaced the tip of its invalid chain 40 times. After the rejection the node stalled beside an honest peer, and a checkpoint above the fork did not help.

**Cause.** A merge keeps only common samples, and those of each record began at its own fork. The lightest records were merged, which also joined the honest chain with invalid ones.

**Fix.** Before a merge, each record gets the fork blocks of the others that its chain has. The two records with the highest common block are merged.

**Limit.** With over 32 unrelated forks, a merge can still give invalid work a record that no rejection ends. That takes a chain that outweighs the honest one, which can stall the node anyway
([510](510-header-of-a-fast-clock.md)).

**Test.** `invalid_block_ends_the_merged_records_of_its_descendants`.
