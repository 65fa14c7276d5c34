# 462: honest peers stretched the gaps on a slow link with a long queue

**Found by** the model tester who checked fleets' histories. Release 0.3.0 has it too.

**Symptom.** With eight honest archives, and a link that needs 15 s for a body and queues 1.6 s, a node made no commit in 60 s. With one archive each gap was 16 s.

**Cause.** The scheduler judges each transfer by its last tenths of a second. Behind that queue every reply starts late, and after a loss TCP delivers nothing
for seconds and then a burst. So each copy looked stalled, or its peer slow, and got a duplicate or was closed; the link's rate was put at 2.4 times the true one.
Each duplicate and each closed connection's bytes in flight kept the queue full. The simulator's queue held 50 ms, which hid all this.

**Fix.** A *serial mode* starts when two replies in a row begin half a second late, several peers are sending, and the head run takes 4 to 40 s at the total rate.
It closes the other senders and requests one run at a time from one peer. It judges that peer only by the total rate over 4 to 8 s, and replaces it after 5 s of silence.

| Longest gap, real processes | Before | After |
| --- | --- | --- |
| 8 s a body | Not run | 10 to 12 s |
| 15 s, native and Bitcoin | Over 60 s | 19 to 22 s |
| 18 s | Not run | 23 and 29 s |

With the simulator's queue set to 1.6 s, 36 instead of 56 of the `slow` seeds 41000000 to 41000299 fail. With 50 ms, 84 of 1,000 fail either way.

**First version.** A silent sender ended the mode, and the duplicates that followed stretched one gap to 34 s at 18 s a body. It also ended after 60 s, which costs up to 6 s each time.

**Not built.** Limiting each connection's receive window, which would prevent the queue. The first 64 kB are granted with the handshake, and a limit that follows the
delay gives the link to any other traffic.

**Cost.** While the mode lasts, a node can have as little as half of the rate that it had, and a liar that is the sender costs 5 to 6 s. Members that download together do not use it,
because they wait for each other's pieces.

**Tests.** `honest_peers_do_not_stretch_a_gap_on_a_slow_link_with_a_long_queue`, `serial_mode_survives_its_sender_and_ends_on_a_faster_link`.
