# 529: a merged tip kept the work of an invalid chain

**Found by** the model tester of the fixes for signers, on real processes.

**Symptom.** A source showed 36 short forks, and then a heavy chain whose first block failed execution. The signers stalled beside an honest source until its chain had as much work.

**Cause.** My fix of [bug 256](256-invalid-chain-erases-a-source-tip.md) merged the new tip before it entered the main log. A merged tip has no block, so its fork never rose to the invalid one.

**Fix.** The heaviest tip of a source is never merged.

**Test.** `invalid_block_ends_the_heaviest_chain_of_a_source_with_many_forks`.
