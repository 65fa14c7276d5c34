# 297: an invalid chain that arrives after a rewind ends the wait for the removed one (open)

**Found by** the model tester of the fix of bug [292](292-deep-fork-displaces-another.md).

**Symptom.** A node was rewound to 500 while its honest peer was down. A liar then showed a heavier chain whose block 501 was invalid. After the rejection, the node
committed a lighter fork. One invalid chain can do so twice: a second rewind clears its mark, and a stop right after the rejection loses it.

**Cause.** The record ends once the main log has its work, although those blocks are not executed yet.

**Not fixed, and not attempted in code.** The ended record could become the displaced fork. But it has no tip, so the node cannot tell whether the chain that ended
it is the remembered one. In the case of 292 it is: the invalid chain would evict the honest one, and its work would stay required for good. A fix left to try is to store
the tip's hash with each record. The liar needs more work than the honest chain has ([220](220-work-of-invalid-blocks.md)).

**Test.** The expected failure `invalid_chain_that_arrives_after_a_rewind_keeps_the_removed_work`.
