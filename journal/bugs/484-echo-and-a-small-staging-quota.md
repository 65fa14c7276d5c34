# 484: an echo keeps a peer with a small staging quota from confirming

**Found by** the model developer of the fix for [278](278-holder-outage-ends-a-peer-hold.md), which caused it.

**Symptom.** That of [480](480-small-staging-quota-confirms-nothing.md), if the client also has a neighbor without another peer. With a depth of 50 and a peer that staged 17 bodies, the client stalled 33 blocks short. Before, it waited for 25.7 s.

**Cause.** The neighbor keeps returning the lost holder's notice. While any peer has a notice, one that has never held confirms only its bodies ([298](298-old-relay-hides-a-hold.md)).

**Not fixed.** Ending the notice is bug 278. Ignoring notices that may be echoes is bug 298 for a holder behind a relay. Safety wins.
A peer could answer a notice with the height that its own peers confirm. That needs a new message, and was not built.
A repeated empty Hold is not enough: it does not say which claim it answers, and the peer may get the held headers from a relay of 0.3.0 before it has verified the client's.
Neither is its silence, because a paused peer is silent too.

**Test.** `echo_of_a_lost_holder_does_not_outlast_a_peer_that_stages_few_bodies`, which was an expected failure.

**Resolution.** [Commit limits](../peer-commit-limits.md) replaced the relayed holds and their tests. The test is now `echo_of_a_lost_holder_does_not_outlast_a_peer_that_stages_few_bodies`.

**Closed** by [commit limits](../peer-commit-limits.md), which replaced the hold notices. The test passes.
