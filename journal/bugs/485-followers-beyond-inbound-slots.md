# 485: followers beyond their only peer's `max_inbound_peers` have commit gaps over 30 s (partly fixed)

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

**Cost.** Peers behind one address share one position, so they get fewer slots than as many hosts.

**What remains.** Admission precedes the handshake, so followers behind one address still take each other's slots: 14 on one loopback
address, as in the original case, had a gap of 82 s. With more than twice as many followers as slots, a fair turn can exceed 30 s too. These were not built:

- A longer backoff after an eviction. The follower cannot tell an eviction from a lost connection, so every reconnect would be slower.
- A shorter eviction age. It would interrupt followers that need 20 s for a large body.

Followers with the fleet key and a listener are now [referred to each other](../overlay.md) (`full_member_refers_followers_to_each_other`).
For the others, raise `max_inbound_peers`, or list more peers.

**Tests.** `followers_beyond_the_slot_count_each_get_a_slot_within_30_seconds` and
`queued_host_reserves_an_idle_slot_only_against_later_queued_hosts_until_its_timeout` in `peers/inbound.rs`.
`followers_behind_one_address_each_get_a_slot_within_30_seconds` is expected to fail. It runs the real
admission against a model of the followers' backoff, so a fix in the dialer must update that model.
