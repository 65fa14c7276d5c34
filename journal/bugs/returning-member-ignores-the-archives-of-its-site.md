# A returning member imported from outside, although its site had archives

**Found by** the model tester of the fleet's full size, as a lead: a member took 600 MB from outside.

**Cause.** Only a node that got no blocks dialed the archives that members name. Members also named no archive that was still downloading.

**Fix.** A node that is far behind dials the named archives of its site until a member there has its next block, and keeps that connection. A downloading member counts as an archive once it has what another has pruned.

**Test.** `new_member_prefers_the_archive_of_its_site_to_an_outside_peer`.

**Limits,** from that test's workload on 13 seeds. On a saturated link, one archive and one outside peer each supply half, because the site counts as sufficient only above half of the link. The test's margin comes from the newest bodies, which all members have.
A threshold of 40% raised 5 of 12 joins to a share of 63 to 79%, and was not adopted: it suits only one outside peer. In 2 of 78 joins, the member got next to nothing from the archive within 4 s.
