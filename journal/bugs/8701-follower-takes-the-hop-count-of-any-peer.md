# 8701: a follower passes on the hop count of a peer whose chain it never relays

**Fixed in part. Found by** the model tester of the fixes, on real processes. The fixes of [7006](7006-loop-stays-ready-without-a-source.md) and [8203](8203-client-of-a-follower-counts-as-a-source.md) left this case.

**Symptom.** The signers' source lists a follower, and loses its outside peer. If that follower has a client with its own outside peer, or lists an outside peer itself, all six nodes of the loop stayed ready and 50 blocks behind for the whole run of 55 s. With neither, they were unready after 7.7 s.

**Cause.** `find_min_hop_count` in `coordinator/confirmations.rs` gave a follower the least count of all its peers, although it relays only what its signers name. It ignored only a count of 0 from an inbound peer, and such a client announces 1.

**Fix.** A follower takes counts only from peers that have relayed a current heartbeat of its signers within 15 s. That replaces the exception of 8203, which also discarded the 0 of a signer that mines or is of 0.5.0, if it had dialed the follower.

**Cost.** If a follower reaches the signers only through one whose sources are down, its clients without `signers` are unready. A follower of 0.5.0 that relays heartbeats counts as an outside source until it is upgraded, now also if it is inbound.

**Still open.** One signer with its own route is enough, although the quorum tip follows a majority whose source is cut off and lists a follower. This was shown only in the core's harness.

| Option, judged on paper | Why not |
| --- | --- |
| The quorum's count over the next hops of the leases | Three followers that each reach one signer directly, and the others through each other, count up to 32 in a healthy fleet |
| Ignore a peer that is ahead of the quorum tip | Every signer is, after each new block |
| The count in the heartbeat | It closes the case, but needs a second signed format, which relays of 0.5.0 drop |

**Tests.** `follower_takes_the_hop_count_only_of_peers_that_relay_its_signers`, and the expected failure `follower_takes_no_hop_count_from_a_minority_of_its_signers`.
