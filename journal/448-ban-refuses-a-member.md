# 448: a stranger's ban refused the members behind its address

**Found by** a model tester's reading of the fix for [602](602-address-cap.md), and reproduced by the model that fixed it.

**Symptom.** After one malformed frame from a client without the key, a member behind the same address committed nothing in 40 s.

**Cause.** Bans and flood penalties were applied when the socket was accepted, before the key exchange.

**Fix.** While the node downloads nothing, such a host gets the spare handshakes of a full one, which only a member can turn into a slot. A ban records whether a member caused it.

**Failed attempt.** At first it got them during a download too. Flooders repeated the handshake, and their bytes in flight took half of a slow link:
88 instead of 81 of the `slow` seeds 41000000 to 41000999 failed.

**Cost.** A banned or penalized host can repeat handshakes with an idle node, two at a time and eight for all hosts. It never becomes a peer.

**Not changed.** A node that is in a bulk download still refuses the whole host.
All members prove the same key, so those behind one address cannot be told apart, and they share the ban or penalty of any of them.

**Tests.** `ban_or_flood_of_a_host_refuses_members_only_if_a_member_caused_it`, `flooder_gets_no_handshake_while_the_node_downloads`.
The expected failure for what remains is `ban_of_a_stranger_refuses_no_member_while_the_node_downloads`.
