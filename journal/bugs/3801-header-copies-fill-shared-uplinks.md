# 3801: members that start together fill their peers' uplinks with copies of the same headers

**Found by** the model tester of the fleet at full size, on release 0.5.0. Release 0.4.0 has it too.

**Symptom.** 12 members listed 48 honest peers on three hosts with 3 Mbit/s each, and none committed in 60 s. The peers sent 135 times the headers
up to the first checkpoint. With one peer in each list, all members committed within 7 s.

**Cause.** While a header reply is late, the number of peers asked doubles, and `Pace::allows_duplicate` admits every peer again in each round of 5 s.
Behind a shared uplink each copy slows the others, so the chain grows at the rate of one connection. Every member does this by itself.

**Fix.** [Members share the download of headers](../header-relay.md), so a few importers ask the outside peers. On processes, all 12 members commit within 12 s.

**Second fix,** for nodes without the relay, and only below the anchor, where no hold has a deadline. A log of each request on real TCP showed four causes:

| Cause | Change |
| --- | --- |
| Each of 48 peers sent a first reply of 15 kB | Beside eight other requests it has 2 kB |
| A short reply passes a full link in one burst, which measured 530 kB/s. 25 peers then sent copies of 250 kB | A copy has at most four times the headers of its peer's last reply |
| Each such peer was exempt from the limit on lookahead | Only one whose last reply was first is |
| After an abandoned reply, no growth below its end counted, so every peer was late | Linked headers count too |

Six nodes with 48 peers on one uplink of 13.6 Mbit/s, on processes: the last first commit came after 28, 30 and 32 s. Before, it took 31 s in one run and over 45 s in two.
A lone node on three uplinks of 250 kbit/s took 24 to over 45 s with variants of these rules, and 40 s before.

**Open.** Those uplinks carry the needed headers in 2 and 6 s. The next segment still comes in short requests that get one connection's part of the link, and every peer sends a copy every 5 s.
One copy for each lost round, copies of two headers, and no lookahead beyond the next checkpoint made no difference that one or two runs could show. A total budget was not built: liars could spend it.

**Tests.** `members_that_start_together_commit_if_each_lists_all_peers_of_shared_uplinks` failed before: none of 12 members committed in 30 s.
`members_that_start_together_commit_if_each_lists_one_peer_of_a_shared_uplink` is its control.
`copies_from_peers_on_shared_uplinks_leave_them_to_the_first_checkpoint` and `growth_below_an_abandoned_reply_counts_as_progress` test the second fix.
`members_commit_by_min_chain_work_if_each_gets_250_kbit_of_shared_uplinks` is expected to fail.
