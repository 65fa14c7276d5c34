# 3801: members that start together fill their peers' uplinks with copies of the same headers

**Found by** the model tester of the fleet at full size, on release 0.5.0. Release 0.4.0 has it too.

**Symptom.** 12 members listed 48 honest peers on three hosts with 3 Mbit/s each, and none committed in 60 s. The peers sent 135 times the headers
up to the first checkpoint. With one peer in each list, all members committed within 7 s.

**Cause.** While a header reply is late, the number of peers asked doubles, and `Pace::allows_duplicate` admits every peer again in each round of 5 s.
Behind a shared uplink each copy slows the others, so the chain grows at the rate of one connection. Every member does this by itself.

**Fix.** [Members share the download of headers](../header-relay.md), so a few importers ask the outside peers. On processes, all 12 members commit within 12 s.

**Open.** Duplicates are still not bounded by bytes. The hang remains with checkpoints over 16,384 blocks apart, and for a lone node whose many peers share under 1 Mbit/s.

**Tests.** `members_that_start_together_commit_if_each_lists_all_peers_of_shared_uplinks` failed before: none of 12 members committed in 30 s.
`members_that_start_together_commit_if_each_lists_one_peer_of_a_shared_uplink` is its control.
