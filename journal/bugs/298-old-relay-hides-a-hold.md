# 298: a relay of release 0.3.0 hid a hold

**Found by** the model tester of the fix for [480](480-small-staging-quota-confirms-nothing.md), which caused it.

**Symptom.** A holder's headers reached a current node through a relay of release 0.3.0, without their notice. A client of both that node and the holder committed the held fork.

**Cause.** That node said that it held nothing, so its headers counted as confirmations.

**Fix.** While any peer has a notice, one that has never sent a notice confirms only its bodies.

**Cost.** Bug [532](532-hold-of-a-liar-and-a-downloading-peer.md) is open again for current peers.

On real processes, a client that does not listen committed the fork at once without the fix, and the honest chain after 20.2 s with it.

**What remains.** The old relay and the node behind it still commit the fork's relayed bodies. The client follows once the holder is down, or if that node has had a hold of its own on this connection.
It also follows if it listens: that node then returns its notice, raised to the committed height, which counts since [470](470-lost-holder-deadlocks-two-nodes.md).

**Attempt.** Taking the headers beyond the bodies of a peer without any Hold for held. On real processes, that saved the client and the node behind the old relay, also with a listener or a lost holder.
But a client of release 0.3.0 then looks like a holder to its own server, which withholds the bodies that would end that. A server that lost its source during its first dials committed nothing more in 60 s,
against 5.8 s without the change. Six existing tests failed too. It was not kept. Release 0.3.0 sends the same claim whether it is downloading or behind a holder, so the remedy is to upgrade the relays first.

**Tests.** `peer_that_has_never_held_confirms_only_its_bodies_against_a_connected_holder`. `peer_that_has_committed_held_blocks_does_not_release_them` was expected to fail.

**Resolution.** [Commit limits](../peer-commit-limits.md) replaced the relayed holds and their tests. Nodes of 0.3.0 must be upgraded. The test is now `peer_hold_lasts_beyond_the_deadline_and_an_echo_of_its_headers`.

**Closed** by [commit limits](../peer-commit-limits.md), which replaced the hold notices, and by the end of the support for programs of 0.3.0. That expected failure is deleted, and 532 is closed too.
