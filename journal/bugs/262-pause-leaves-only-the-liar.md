# 262: after a long pause, only the liar was still connected

**Found by** the model tester of the whole cluster.

**Symptom.** A node was stopped by a signal while the chain grew. Its honest peer closed the silent connection, and a liar kept its own. The node committed the liar's
lighter fork 0.2 s after it resumed. A step of the wall clock alone, as after a suspend, did the same in 8 of 12 cases.

**Cause.** Blocks wait for a round of dials, and a pause started none. A round also ignores a connection that is half-open.

**Fix.** After 10 s between two readings of either clock, new blocks wait 5 s, in which pings find the closed connections. A round follows.
The original script now commits the honest chain after 5.1 s.

**Not enough at first.** In 4 of 24 cases of the tester's search, an outage outlasted that wait, and TCP had yet to retransmit the ping.
The round of [263](263-inbound-liar-after-an-outage.md) therefore also replaces each connection whose ping is unanswered.

**Cost.** Commits by the work rule resume 5 s later after such a pause or step, and 9 s later if a listed address is down.

**Tests.** `liar_does_not_win_before_a_suspended_node_finds_its_connections_closed`, `connection_that_has_been_silent_since_an_outage_is_replaced_in_the_round`.
