# 240: removing the source of a heavier fork lets a lighter fork be committed

**Found by** the model tester of the final fixes, on real processes.

**Symptom.** An honest source supplied 1,000 headers and went down. A second supplied a heavier fork without bodies, and a reload removed it.
The signers and a follower then committed a third source's fork of 800 headers, and stayed `synced`. Release 0.3.0 stalls instead, by bug 207.

**Cause.** The fix of 207 forgets the removed chain. The reorg to that chain had already lowered the honest source's height to the fork point, and nothing keeps its work.

**Fix.** One record replaces the three patches of 207, 230 and 236. For each item of `sources`, a signer stores the verified header with the most work that it has had, and where
that leaves the main log (`tree/sources.rs`). The invariant: a header counts, for its chain and against a lighter one, exactly while a listed source has had it.

- The main log is a candidate up to the highest such fork. A start and a reload drop unlisted sources by the same code.
- While a stored tip outweighs a best chain that has left it, the work rule commits nothing and the signer is not synced. That ends when the best chain has as much work,
  a checkpoint or a quorum covers a block above the fork, or the source is removed. A block that fails execution lowers every tip that has it to its parent.
- A removal of the best source restarts the hold, because lighter claims were never fetched.

**Considered and not built.** The commit record has room for only two tips beside 16 signatures, so they are in a file, `signer`. Pinning each tip in the tree would keep
a spool for every source that is down.

**Wrong guess.** I first let stored tips replace the confirmation after a start. The simulator's test of bug 221 showed that a signer then commits blocks that no live source has.
A start now limits commits to the blocks that a connected source shares, until one has as much work. At first that source had to have the tip itself, and the model test
showed that a tie then stopped commits.

**Cost.** A commit that follows a new tip also replaces that file on a signer, which takes two more syncs. After a rewind, a signer's work rule waits for as much work as it had.

**Limits.** Discovered peers, and the addresses of one name, shared one tip until [bug 256](256-invalid-chain-erases-a-source-tip.md). A claim that was lighter than the best chain when it was made is never verified, so it leaves no tip.

**Tests.** `removal_of_a_heavier_fork_keeps_the_work_of_a_source_that_is_down` demanded a commit limit of at most 60. With the fix the honest headers are still in memory at that point, and rightly
give 90. It now asserts the chain too, and also removes the source after they are gone. `signer_agrees_with_the_model_of_its_sources` runs random outages, reorgs, reloads and restarts, and failed at its
first seed without the fix. On real processes, the signer committed 90 forged blocks before, and none after.
`recovered_signer_record_is_whole_and_durable_after_a_fault_at_any_mutation` fails if recovery does not sync the directory, which it always did. A second sync that was added
for this file changed nothing, since the test passed without it, and was removed.
