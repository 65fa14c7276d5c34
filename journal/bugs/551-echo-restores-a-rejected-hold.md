# 551: an echo restored the hold of a rejected branch

**Found by** the model tester of the fix for [278](278-holder-outage-ends-a-peer-hold.md), which caused it.

**Symptom.** That of [540](540-reconnect-hides-a-rejection.md), if the client had a native neighbor. It waited for 35 s at a round trip of 200 ms, and without end if the neighbor had restarted.

**Cause.** The client dropped the hold at the rejection, and the neighbor's echo started a new one in the same pass.

**Fix.** A rejection raises the hold's height to its end. That releases the blocks for the client and for its neighbors.

**Test.** `echo_of_a_notice_does_not_outlast_the_rejection_of_its_chain`. Both original cases commit within 0.2 s.
