# 3601: a new member did not find the archive that it does not list

**Open in part.**

**Found by** the model tester of whole fleets, on release 0.5.0.

**Symptom.** In a fleet of 100 that followed the guide, 5 of 8 new nodes waited 46 to 95 s for their first commit, with `body_unavailable`. The one archive was ready.

**Cause.** A member's address said nothing of the bodies that it holds. A starved node dialed learned addresses in a random order, one every 2 s after a burst of 48.

**Fix.** A member that prunes appends to its Members frame one connected member that claims every body. A starved node dials those before other learned
addresses, at the same rate. Release 0.5.0 ignores the field. An archive has about 24 neighbors, so a node need only reach one of those.

A false name costs one dial. Only the first list of a dialed member counts, and none from a named archive, so a liar cannot take every dial.

**Rejected.** A higher dial rate, because a whole fleet starves at once.

**What remains.** By estimate, the 72 dials of the burst miss every neighbor of a single archive for 0.25% of new nodes in a fleet of 300, and for 17% in one of 1,000.
Snapshot holders are not named, and neither are members that prune but still have the needed body.

**Tests.** `new_member_finds_the_archive_that_it_does_not_list` and `starved_member_first_dials_one_named_archive_for_each_dialed_member`.

**Expected failures,** which run the real dialer against a model of the members' lists, in 20 random fleets each:

| Test | Searches that fail | Without the trigger |
| --- | --- | --- |
| `starved_member_dials_the_archive_of_a_large_fleet_within_30_seconds` | 6 among 2,000 members | None among 100 |
| `new_member_dials_the_holder_of_a_snapshot_before_it_replays` | 8 among 200 members | None if the holder is named as an archive |

One simulated run with 150 members did not show the case of a pruned holder: all six returning members committed within 30 s. It took over 100 s of CPU time, and was not kept.
