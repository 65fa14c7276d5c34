# 223: blocks that an older version had released were committed unchecked

**Found by** the model tester of the operator's tools.

**Symptom.** A node of 0.1.0 had staged a fork that the current work rule refuses. After the upgrade, with only an honest peer, it
committed that fork's blocks 301 to 350.

**Cause.** The `released` height of the recovered record was the floor of the commit limit, whichever rule had set it.

**Fix.** That of [201](201-staged-blocks-were-irreversible.md). At each start the limit is computed from the committed height, and the
executor's position replaces the recorded release.

**Cost.** After a long stop, staged blocks wait until the node has recent headers again.

**Test.** `released_blocks_must_pass_the_work_rule_again_after_a_start`.
With the recovered release as the floor again, it fails with 990 committed blocks in place of 100.
