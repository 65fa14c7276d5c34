# 277: the hop limit ends a peer's hold (open in part)

**Found by** the model tester of the fix for [267](267-peer-hold-ends-at-the-deadline.md), which caused it.

**Symptom.** In a path of 7 nodes, the sixth sent held headers without a notice. The seventh committed the fork, whose first bodies had been relayed before the challenge.

**Cause.** A notice was passed on only four times, so that it ends among nodes that list each other.

**Attempts.** A limit of 16 moved the failure to a path of 18 nodes. Claiming only the commit limit at the last hop ends no cycle, because a lower claim confirms nothing.

**Fix.** The hop count is constant along a path, and keeps rising in a cycle. So a notice ends after 16 consecutive increases, and otherwise travels 255 hops.

**Cost.** Nodes that have lost all other peers return a notice to each other up to twice as often before they commit.

**What remains.** If 16 relays of one path end holds of their own, the nearest first, the node behind them sees the same increases. Telling the two apart needs the holder's identity in the notice.

**Tests.** `node_at_the_hop_limit_announces_no_held_header_without_a_notice`, `nodes_that_list_each_other_do_not_keep_a_hold_alive`.
`holds_that_end_in_the_order_of_their_distance_do_not_end_a_farther_one` is expected to fail.
