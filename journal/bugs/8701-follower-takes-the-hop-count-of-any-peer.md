# 8701: a follower passes on the hop count of a peer whose chain it never relays

**Open. Found by** the model tester of the fixes, on real processes. The fixes of [7006](7006-loop-stays-ready-without-a-source.md) and [8203](8203-client-of-a-follower-counts-as-a-source.md) left this case.

**Symptom.** The signers' source lists a follower, and loses its outside peer. If that follower has a client with its own outside peer, or lists an outside peer itself, all six nodes of the loop stayed ready and 50 blocks behind for the whole run of 55 s. With neither, they were unready after 7.7 s.

**Cause.** `find_min_hop_count` in `coordinator/confirmations.rs` gives a follower the least count of all its peers, although it relays only what its signers name. It ignores only a count of 0 from an inbound peer, and such a client announces 1.

**Plan.** No fix was tried. Let a follower announce its signers' count, carried in the heartbeat, or take counts only from signers and followers.

**Test,** expected to fail: `signers::follower_takes_no_hop_count_from_a_client`. The listed outside peer was shown only on real processes.
