# 351: the status listed a mark that a stop then lost

**Found by** two model fixers, through a test that failed now and then.

**Symptom.** `/status` listed an invalid block. After an immediate stop, the store had no such mark.

**Cause.** The status showed the marks in memory, up to a commit interval before the record had them.

**Fix.** It shows those of the durable record.

**Tests.** `verify_names_the_invalid_block_that_cut_off_the_only_anchored_branch`.
