# 277: the hop limit ends a peer's hold

**Found by** the model tester of the fix for [267](267-peer-hold-ends-at-the-deadline.md), which caused it.

**Symptom.** In a path of 7 nodes, the sixth sent held headers without a notice. The seventh committed the fork, whose first bodies had been relayed before the challenge.

**Cause.** A notice was passed on only four times, so that it ends among nodes that list each other.

**Attempts.** A limit of 16 moved the failure to a path of 18 nodes. Claiming only the commit limit at the last hop ends no cycle, because a lower claim confirms nothing.

**Fix.** The hop count is constant along a path, and keeps rising in a cycle. So a notice ends after 16 consecutive increases, and otherwise travels 255 hops.

**Cost.** Nodes that have lost all other peers return a notice to each other up to twice as often before they commit.

**Second symptom.** The count also rises along a path. If 16 relays ended holds of their own, the nearest first, the node behind them ended its notice.
One short hold was enough in a path of 45 real processes: its relay's neighbors adopted the nearer notice, and then counted back up to their distance. The last node committed the fork after 6 s.

**Second fix.** Only a node whose notice began as its own ends it early, because every cycle starts at such a node. Increases up to the highest hop count at the start of the hold do not count.
That path now commits the honest chain.

**What remains.** A notice ends behind 255 relays. It also ends at a node if that node, a nearer relay and a farther one start holds in that order, and the count then rises 16 times.
That takes a path of at least 16 relays without a shortcut.

**Third attempt.** The nearest holder's node id in the notice, with each change of that id resetting the increases. It was run on a path of 40 real processes, whose last two relays had a challenge until the held headers arrived.
The last relay committed the fork after 5.9 s without it, and after 6.1 and 6.3 s with it: the echo counts up under one identity, and hides the farther holder. It was not kept.
Without that challenge, the path commits the honest chain.

**Considered and not built.** A counter that holders keep raising needs more hops to arrive than the echo needs to end.
Always counting to 255 takes 127 round trips, so two neighbors without a source, 200 ms apart, would wait over 25 s after each hold.
An exact end needs every relay to acknowledge the withdrawal of a notice, which is another protocol.

**Tests.** `node_at_the_hop_limit_announces_no_held_header_without_a_notice`, `nodes_that_list_each_other_do_not_keep_a_hold_alive`, `node_ends_the_echo_of_its_own_notice`,
`holds_that_end_in_the_order_of_their_distance_do_not_end_a_farther_one`, `echo_of_an_own_notice_does_not_end_that_of_a_distant_holder`.
`holds_that_start_and_end_in_the_order_of_their_distance_do_not_end_a_farther_one` was expected to fail.

**Resolution.** [Commit limits](../peer-commit-limits.md) replaced the relayed holds and their tests. The test is now `hold_reaches_the_end_of_a_path_of_300_relays`.

**Closed** by [commit limits](../peer-commit-limits.md), which replaced the hold notices and their count of hops. That expected failure is deleted with them, and `hold_reaches_the_end_of_a_path_of_300_relays` passes.
