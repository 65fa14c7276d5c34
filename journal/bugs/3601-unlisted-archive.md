# 3601: a new member did not find the archive that it does not list

**Found by** the model tester of whole fleets, on release 0.5.0.

**Symptom.** In a fleet of 100 that followed the guide, 5 of 8 new nodes waited 46 to 95 s for their first commit, with `body_unavailable`. The one archive was ready.

**Cause.** A member's address said nothing of the bodies that it holds. A starved node dialed learned addresses in a random order, one every 2 s after a burst of 48.

**Test.** `new_member_finds_the_archive_that_it_does_not_list` is expected to fail.
