# 2008: a new checkpoint that both chains have ends the wait for the heavier one (open)

**Found by** the second model tester of the chain records, on real processes. Release 0.3.0 also commits the lighter chain.

**Symptom.** A node was rewound to 400, lost `chains.N`, and got a checkpoint at 450. It then committed a lighter chain that forks at 700.

**Cause.** A checkpoint above a record's fork counts as the operator's choice unless a sample proves that the recorded chain has it ([297](297-invalid-chain-ends-a-rewinds-wait.md)). A lost file leaves no samples. With signers in the anchor, samples do not prevent it either.

**Not fixed, and not attempted in code.** Without a hash of the removed chain, this checkpoint looks like one that excludes it. Ignoring both would leave the operator no way to abandon a heavier chain.

**Test.** The expected failure `checkpoint_of_both_chains_keeps_a_record_without_samples`.
