# 381: future-dated headers made a rewound node ready on a lighter fork

**Found by** the model tester of an attempt at [547](547-stored-future-rival-stops-commits.md) and [550](550-record-outlives-a-corrected-clock.md), which caused it. No release has it.

**Symptom.** A node had verified 1,100 blocks, and was rewound to 500. Its peers had only a lighter fork, which one of them extended by 110 future-dated headers. It was `synced` on that fork.

**Cause.** While a future-dated chain had a record's work, that record stopped only the blocks above its last shared sample. That ended both stalls on a node without signers, and committed
only shared blocks. But the commits never reached that sample, so nothing reported the heavier chain.

**Fix.** The attempt is undone. A record has no timestamp, so one of a future-dated chain looks like that of the honest chain.

**Cost.** The stalls of 547 and 550 remain. The known issues list them under [703](703-checkpoint-leaves-a-chain-record.md).

**Test.** `future_extension_of_a_lighter_fork_ends_no_record` also requires the stall.
