# 8403: followers behind one address wait over 30 s beside followers with their own addresses

**Open. Found by** the model tester of the core's fixes, on real processes. It is a gap in the fix of [485](485-followers-beyond-inbound-slots.md), and no regression.

**Symptom.** A server with 4 slots has six followers behind one address, and two with an address each. The six had commit gaps of 41 to 42 s in three runs. With an address each the gap was 23 s, and with all behind one address 22 s.

**Cause.** `find_slot` in `peers/inbound.rs` lets a host take a slot at once from a host with more connections. An evicted lone follower returns by that rule after 0.1 s, and ends the turn of a queued one. So six followers share two slots.

The tests of 485 count even such a short connection as a turn. If only connections of at least 1 s count, the model of `followers_behind_a_few_addresses_each_get_a_slot_within_30_seconds` has a gap of 41.8 s. That case was not run on real processes.

**Plan.** No fix was tried. That rule keeps a few hostile hosts from holding all slots, so it must stay for a host that is not queued. A node that was just evicted for idleness could wait for its turn instead. That wait needs a timer of its own, because a host that reconnects every 19 s never has an idle slot.

**Test,** expected to fail: `followers_behind_one_address_get_a_slot_within_30_seconds_beside_other_hosts`.
