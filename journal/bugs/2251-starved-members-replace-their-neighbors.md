# 2251: starved members replaced their neighbors without end, and lost them all on saturated cores

**Found by** a cold start of 90 processes on one core, with member discovery. Stalled nodes had 2 to 4 peers and over 100 pending dials, for two minutes.

**Cause.** A search has slots for the listed addresses only. Each further learned address counted as waiting, and so evicted a connection that was older than 5 s and idle, as all are while a fleet waits.
Where handshakes took longer than that, no new connection replaced it. In the simulator, 48 members that list three made 4.4 dials a second each during an outage of their sources.

**Fix.** Learned addresses replace connections only at the overlay's dial rate. The progress promise covers none of them.
Pacing all their dials failed: the invented addresses of one member then hid the real ones (`invented_addresses_of_one_member_displace_none_of_another`).

**Test.** `starved_members_replace_their_learned_neighbors_at_the_dial_rate`.
