# 9992: several honest tied blocks stretch a gap on a slow link

**Open. Found by** the model tester of the last fixes, on real processes. It is the rest of 9703. For the ledger, the fix of 9004 caused it; release 0.5.0 commits without that body.

**Symptom.** With four tied blocks whose bodies take 13.5 s, a node with the ledger committed after 60 to 62 s in three runs. With three blocks, one run of five took 49 s.

**Cause.** In `switch_tied_branch`, each rival takes 5 s off the extension for an arriving body, so with three rivals the first body has 10 s in all.

**Why it is open.** No fix was tried. It needs kept partial bodies, or parallel requests for the branches. The fix of 9004 stays, because there an ordinary tie stopped commits until the next block.

**Test,** expected to fail: `slow_body_arrives_in_time_among_four_honest_tied_blocks`.
