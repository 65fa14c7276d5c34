# 448: a stranger's ban refused the members behind its address

**Open in part.**

**Found by** a model tester's reading of the fix for [602](602-address-cap.md), and reproduced by the model that fixed it.

**Symptom.** After one malformed frame from a client without the key, a member behind the same address committed nothing in 40 s.

**Cause.** Bans and flood penalties were applied when the socket was accepted, before the key exchange.

**Fix.** While the node downloads nothing, such a host gets the spare handshakes of a full one, which only a member can turn into a slot. A ban records whether a member caused it.

**Failed attempt.** At first it got them during a download too. Flooders repeated the handshake, and their bytes in flight took half of a slow link:
88 instead of 81 of the `slow` seeds 41000000 to 41000999 failed.

**Cost.** A banned or penalized host can repeat handshakes with an idle node, two at a time and eight for all hosts. It never becomes a peer.

## During a download, and among members

A downloading node still refused the whole host, and members behind one address shared the ban or penalty of any of them.

**Fix.** During a download, such a host gets handshakes at a pace that keeps their bytes in flight within 2% of the rate. One that finds a member is free.
A member's ban and waste account go by the node id in its Hello, which the key exchange authenticates.

**Cost.** A member that was taken over avoids its ban with a new id, and gets 8 flood penalties instead of one. It could already have as many accounts as connections.

**What remains.** A penalized program that keeps reconnecting takes every handshake of its address. Before the handshake its connections and a member's are the same input,
so any bound on the one bounds the other. Listing the member in the node's `peers` avoids that.

**Failed attempt.** Each free handshake went to a dial only with a probability of 0.5 or 0.1, so that the first to dial does not always win. The first passed the expected failure, in which both dial equally often.
But a member that dials every 2 s got no handshake in 100 s with either, beside 10, 200 or 2,000 dials a second. The first also refused members behind a quiet banned host. It was removed.

**Tests.** `ban_or_flood_refuses_the_offender_and_no_other_member`, `ban_of_a_stranger_refuses_no_member_while_the_node_downloads`,
`flood_of_a_stranger_delays_a_member_by_one_handshake_while_the_node_downloads`, `handshakes_of_a_banned_host_take_a_small_part_of_a_download` and
`member_that_changes_its_node_id_gets_a_limited_number_of_floods`. `stranger_that_keeps_reconnecting_does_not_keep_out_a_member` and
`banned_member_with_a_new_node_id_is_refused` are expected to fail. The second has the same input as an honest member beside a banned one.
