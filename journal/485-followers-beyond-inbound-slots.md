# 485: followers beyond their only peer's `max_inbound_peers` have commit gaps over 30 s (open)

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** 14 followers that list one relay with 10 slots had commit gaps of up to 100 s, and 20 followers 121 s. With enough slots the
gap was 2 s. Release 0.3.0 had 49 s.

**Cause,** from the code. A full node gives a slot that has been idle for 20 s to whoever dials first. An evicted follower redials after
0.1 s, while a refused one backs off to 2 s or more. Slots that were filled together expire together, so the evicted followers take them
from each other.

**Not fixed.** These were considered, and none was built:

- A queue of refused peers. Admission precedes the handshake, so it could identify only hosts, and liars could fill it to reserve slots.
- A longer backoff after an eviction. The follower cannot tell an eviction from a lost connection, so every reconnect would be slower.
- A shorter eviction age. It would interrupt followers that need 20 s for a large body.

Raise `max_inbound_peers`, or list more peers on each follower.

**Test.** `followers_beyond_the_slot_count_each_get_a_slot_within_30_seconds` in `peers/inbound.rs` is expected to fail. It runs the real
admission against a model of the followers' backoff, so a fix in the dialer must update that model. Without the
backoff's jitter, the model had no gap of 30 s.
