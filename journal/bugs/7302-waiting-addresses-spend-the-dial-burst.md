# 7302: a starved member spent its burst of dials without dialing

**Found by** `new_member_finds_the_archive_that_it_does_not_list`, after the fix of 7301 had changed its timing. A new member met 40 of 150 addresses in 30 s, and none named the archive.

**Cause.** Each learned address that waited for a slot took a token in every pass. In a node's first 5 s every connection is on trial and none is replaced, so the burst was gone by then.

**Fix.** A token is spent when a connection is replaced.

**Test.** `starved_member_spends_its_dials_on_learned_addresses_after_their_first_trials`: 79 addresses in 30 s, and 36 without the fix.
