# 299: the holder of a prefix ended the hold of another

**Found by** the model tester of the fix for [295](295-restarted-holder-looks-like-a-rejection.md).

**Symptom.** A client had a holder of 200 blocks, and a new peer in its first dials. The holder was killed. The new peer's lighter claim counted as a rejection, and the client committed the fork.

**Cause.** The hold had the range of one peer and the node id of the other.

**Fix.** It has the node id of a peer that holds its whole range.

**Test.** `holder_of_a_prefix_does_not_reject_the_blocks_of_another_holder`. At first it passed without the fix, because the cause depends on the order of the two connections. It now has both orders.
On real processes, the client committed the fork after 3.4 s without the fix, and nothing with it.
