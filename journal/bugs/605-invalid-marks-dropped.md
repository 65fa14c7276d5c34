# 605: marks of invalid blocks were dropped

**Found by** a model's reading of the project's own records. This file covers the marks, not the other half of that entry.

**Symptom.** The docs said that a mark is durable. A node kept only 64, and beside 16 signatures only 41 of them across a restart.

**Cause.** All marks had to fit in the commit record's page. A comment said that a lost mark only costs a second execution. That is wrong
below the committed height: the block cannot be executed again, so its branch counts as a `deep_fork` while it is the heaviest.

**Fix.** With over 32 marks, the store writes all of them to the file `invalid_blocks` before the record, and merges both at open. The
record's format is unchanged. The limit is now 4,096, the same before and after a restart, and the docs state it.

**What remains.** A limit, since memory must be bounded where work is free. Each mark takes an invalid branch that has been the heaviest.

**Cost.** Two more syncs for each mark beyond the 32nd.

**Test.** `every_mark_survives_a_power_cut_beside_the_most_signatures`.
