# 443: A withheld body that ties with the honest tip stalls a sidecar

**Found by** the model tester of the sidecar's fixes. The fix of [209](209-work-of-invalid-blocks.md) caused it.

**Symptom.** A liar announced a block 201 first, and withheld its body. After 40 s the sidecar was unready with
`body_unavailable` at commit 100, although an honest peer had another block 201. Release 0.3.0 committed 101.

**Cause.** The first header keeps a tie, and commits and readiness now need the tip's body.

**Fix.** Once the next body has been missing for 5 s, a sidecar switches to the oldest branch of equal work that lacks that
block. The timeout doubles with each switch, or two slow honest branches would cancel each other's downloads forever.

**Test.** `tied_branch_replaces_a_tip_whose_body_is_withheld`.

## Several withheld blocks

Each further tied block that a liar announced first doubled the wait: the model tester of the last fixes measured 73 s with four.

**Fix.** Failures are counted for each tip. The one with the fewest is next, and only its own failures double the wait for it. The first attempts share 16 s, at 0.5 to 5 s each.

**Not built.** Doubling once in each round. Liars that take turns before the honest block exists would still have raised its wait.

**Cost.** Two honest branches whose bodies both take just under 20 s need one more switch: 45 s instead of 35 s, by calculation.

**Tests.** `tied_branch_replaces_several_tips_whose_bodies_are_withheld` and `honest_tied_block_arrives_in_time_behind_withheld_ones`.
