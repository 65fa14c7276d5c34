# 617: a second rewind keeps the fork height of the first (open)

**Found by** the model tester of the store's fixes. The fix of bug 245 caused it.

**Symptom.** After rewinds to 890 and to 700, a checkpoint of a lighter chain at 750 left the node in `header_unavailable`. The reason
asks for one above 890.

**Cause.** The first rewind records the removed work at its own height, and the second does not lower that.

**Fix.** None was built. Once the headers are cut, the node cannot tell whether the heavier chain has the checkpoint too. With a
lowered height, a checkpoint that both chains share would end the record, and the lighter chain could be committed (bug 208).

**Tests.** The expected failure `checkpoint_above_a_second_rewind_selects_a_lighter_chain`.
