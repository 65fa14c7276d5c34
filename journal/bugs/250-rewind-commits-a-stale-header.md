# 250: a rewind committed a header of a replaced branch

**Found by** the model tester of the operator's tools.

**Symptom.** A live copy had `commit` from after a reorg, and the other files from before it. `rewind --height 940` made a replaced
block the committed one.

**Cause.** `rewind` did not require the committed header, and the other files agreed with each other.

**Fix.** That of bug 107: the new committed header must be linked to the commit record.

**Tests.** `header_that_is_stale_in_every_file_is_neither_exported_nor_rewound_to`.
Without the check of the links in `rewind`, that call succeeds and the test fails.
