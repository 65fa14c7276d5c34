# 522: A stored rival outlives the rejection of its own block

**Found by** the model fixer of the sidecar, from a lead in the code.

**Symptom.** Two heavy chains shared an invalid block. The sidecar was killed right after it had stored the mark, and then
stalled with `header_unavailable` beside an honest peer and a synced full node. A kill one second later did no harm.

**Cause.** There were two. The rivals for the commit record were taken before the pass applied the rejection, so one record had both the mark and
the rival above it. And while a long winning branch was copied into the main log, its stored fork height stayed low, so that a
rejection after a restart did not count as its own. Only a unit test shows the second: the copy takes milliseconds.

**Fix.** The rivals are taken together with the rest of the record. The fork height of a chain that is entering the main log follows the copy.

**Not built.** Leaving the winning chain out of the record. Its earlier parts are stored while it is still the lighter one, and it may be the honest chain.

**Cost.** None.

**Tests.** `rival_ends_in_the_record_that_marks_its_block` and `winning_rival_ends_with_its_rejection_after_a_restart`.
