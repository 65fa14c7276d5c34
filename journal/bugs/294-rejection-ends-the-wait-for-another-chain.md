# 294: an invalid block of another chain ended the wait for a removed one

**Found by** the model fixer of bug 292, whose first version had the same mistake.

**Symptom.** A sidecar with 200 honest blocks was rewound to 170 and then to 150. One liar had an invalid branch from 150, and another a lighter, valid one. After
the rejection it committed the lighter one.

**Cause.** A rejection at or below the recorded fork height ended the record, since the remembered chain has the main log's blocks up to there. That is false
once the log was cut below that height, and has received other blocks.

**Fix.** Only the rejection of a block that has been within the commit limit ends the record. The limit falls with a cut, and does not rise by work while the record stands.

**Test.** `invalid_block_of_another_chain_keeps_the_work_that_two_rewinds_removed`, on real processes.
