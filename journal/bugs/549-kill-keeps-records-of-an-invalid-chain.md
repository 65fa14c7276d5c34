# 549: a kill right after a rejection kept the records of the invalid chain

**Found by** the model tester of the fix of bug [297](297-invalid-chain-ends-a-rewinds-wait.md), which caused it. No release has it.

**Symptom.** The node was killed between the cut of a rejected chain and the next commit. With the liar gone, it stalled beside an honest peer.

**Cause.** The cut was durable at once, and the end of the records of that chain's replaced tips only with the next commit.

**Fix.** The coordinator names those records before the cut, and the cut's commit record lacks them. The cut for a new checkpoint does the same.

**Cost.** One method of `Storage`, with a default.

**Test.** `truncation_for_an_invalid_block_durably_ends_the_records_of_its_descendants`.
