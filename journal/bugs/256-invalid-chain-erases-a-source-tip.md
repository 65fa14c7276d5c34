# 256: an invalid chain erased the stored tip of an honest source

**Found by** the model tester of the clients, on real processes.

**Symptom.** A signer verified 200 headers of a discovered peer, which then went down. Another discovered peer showed a heavier chain that failed execution, and then a valid fork of 150 blocks.
The signer committed and signed that fork.

**Cause.** All discovered peers [shared one tip](240-removal-of-a-heavier-fork.md). The heavier chain replaced the honest one there, and its rejection then lowered that tip to the fork point.
The addresses of one name had the same flaw, and so had a single source that relayed an invalid chain.

**Fix.** A source has a list of tips, and a new one replaces only its ancestors and those that a checkpoint or a quorum excludes. Beyond 32 outside the main log, [some](537-merge-moves-invalid-work.md), but never [the heaviest](529-merged-tip-outlives-an-invalid-chain.md), are merged into a bound
with the lowest fork and the most work, so a liar cannot evict the honest tip.

**Considered and not built.** One tip for each address. It needs a bound too, and leaves the single source.

**Cost.** A verified chain that a source has left for a heavier, invalid one now stalls the signer like any heavier chain that no peer supplies. A merged bound outlives an invalid block above its fork.
The file `signer` can repeat an id; its layout is unchanged.

**Test.** `invalid_chains_do_not_erase_an_earlier_tip_of_their_source`, also with a restart and with merged tips.
