# 485: followers beyond their only peer's `max_inbound_peers` have commit gaps over 30 s

**Open in part.**

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** 14 followers that list one relay with 10 slots had commit gaps of up to 100 s, and 20 followers 121 s. With enough slots the
gap was 2 s. Release 0.3.0 had 49 s.

**Cause,** from the code. A node without a free slot gave a slot that has been idle for 20 s to whoever dialed first. An evicted follower redials after
0.1 s, while a refused one backs off to 2 s or more. Slots that were filled together expire together, so the evicted followers take them
from each other.

**Fix.** Evicted and refused hosts form a queue, and each leaves one idle slot for every host before it. A queue was first rejected because liars could
reserve slots with it. But an entry ends after 6 s without a dial, and a dial could already take the slot for 20 s. A host that is not
queued may take any idle slot, so peers with a long backoff are not locked out. Free slots, and those of a host with more connections, are granted as before.

| Followers with an address each, on 10 slots | Longest commit gap in 150 s, before | After |
| --- | --- | --- |
| 14 | 61 s | 22 s |
| 14, started 2 s apart | 36 s | 10 s |
| 20 | 150 s | 22 s |

## Behind one address

Admission preceded the handshake, so followers behind one address shared a position, and still took each other's slots.

**Fix.** The queue holds node ids. When no slot is free, a host with a connected peer or two queued nodes gets a spare handshake, and its request is decided after that.
If the spare handshakes are taken, it is decided at once, as before. Its earlier nodes count as its connections, or an evicted node would take the slot of a host with more.

Ids cost nothing, so a liar could renew its entries in turn and reserve an idle slot for 6 s with each. A reservation now ends when the slot has been idle for 26 s, whatever the queue holds.

On real processes, with 14 followers on one loopback address and 10 slots, the longest commit gap in 150 s was 60, 81 and 101 s before, and 20, 21 and 21 s after.

**Failed attempt.** A second queue that ordered only the nodes within a host. With seven followers behind each of two addresses, a gap still exceeded 30 s:
the other host's waiting nodes reserved one slot together.

**Cost.** A refused follower behind a shared address makes a handshake with each dial near the end of a turn ([8404](8404-refused-client-holds-for-the-claim.md)). A liar with one address can delay a queued node by 6 s, which took several addresses before.

**Limit.** A turn lasts 20 s, so with more than twice as many followers as slots a fair wait exceeds 30 s. These were not built:

- A longer backoff after an eviction. The follower cannot tell an eviction from a lost connection, so every reconnect would be slower.
- A shorter eviction age. It would interrupt followers that need 20 s for a large body.

Followers with the fleet key and a listener are [referred to each other](../overlay.md) (`full_member_refers_followers_to_each_other`).

**Tests,** in `peers/inbound.rs`. The three tests `followers_*_each_get_a_slot_within_30_seconds` run the real admission against a model of the followers' backoff.
`queued_host_reserves_an_idle_slot_only_against_later_queued_hosts_until_its_timeout`, `invented_node_ids_get_few_entries_and_reserve_an_idle_slot_for_one_timeout` and
`stalled_handshakes_keep_no_node_of_their_host_from_an_idle_slot` cover liars.

**Expected failure.** `three_clients_for_each_slot_get_a_turn_within_30_seconds` has a wait of 40 s. With two clients for each slot, it is under 30 s.
