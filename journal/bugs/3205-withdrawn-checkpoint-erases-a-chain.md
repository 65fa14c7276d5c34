# 3205: a withdrawn checkpoint had erased a verified heavier chain

**Found by** the model tester of commits.

**Symptom.** A mistyped `add-checkpoint`, withdrawn 2 s later, left no record of the honest chain, and the node committed a lighter fork.

**Cause.** A checkpoint ended the records of the chains that it excluded, and cut the main log without a new one.

**Fix.** Those records, and one for the main log, are suspended: they stay in the commit record and count for nothing. A change of the anchor evaluates them again. One ends when a block that it contradicts is committed.
A recorded chain with a sample at the height of a new checkpoint therefore no longer stalls the node either, which narrows [703](703-checkpoint-leaves-a-chain-record.md).

**Test.** `chain_counts_again_once_its_contradicting_checkpoint_is_withdrawn`, `excluded_chain_stops_no_commit_and_ends_with_that_of_the_checkpoint`.
`checkpoint_or_removal_of_its_source_ends_a_lost_rival` now expects the record to end one commit later, and `checkpoint_excludes_the_stored_chain_only_if_its_header_is_not_stale` a suspended record instead of none.
