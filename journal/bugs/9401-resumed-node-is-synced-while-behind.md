# 9401: a resumed node reported `synced` far behind the tip

**Found by** a model tester as a lead, and reproduced on real processes by a model developer.

**Symptom.** A node without signers was stopped for 42 s while 80 blocks were mined. After `SIGCONT` it was `synced` for 5 s at its old height.

**Cause.** The core's clock stops during a pause, so the node still counted as synced within the last 5 s. That also excused the held blocks. If its connections had died silently, only the age of its tip ended the state.

**Fix.** A suspension, which is a gap of 10 s by either clock, ends `synced`. Unless it is a follower, which has its lease, the node then waits for the round of dials that the hold already starts.

**Cost.** After such a gap, or a forward step of the wall clock by 10 s, a node whose outbound connections remain is unready for at least 5 s. If the clocks of a quorum of signers step together, so are their followers.

**Test.** `suspended_node_is_not_synced_until_it_has_caught_up`.
