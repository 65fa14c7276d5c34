# 462: honest peers stretch the gaps on a slow link with a long queue (open)

**Open.**

**Found by** the model tester who checked fleets' histories. Release 0.3.0 has it too.

**Symptom.** With eight honest archives, and a link that needs 15 s for a body and queues 1.6 s, a node made no commit in 60 s. With one archive each gap was 16 s.

**Cause.** The scheduler judges each transfer by its last tenths of a second. Behind that queue every reply starts late, and after a loss TCP delivers nothing
for seconds and then a burst. So each copy looked stalled, or its peer slow, and got a duplicate or was closed; the link's rate was put at 2.4 times the true one.
Each duplicate and each closed connection's bytes in flight kept the queue full. The simulator's queue held 50 ms, which hid all this.

**Failed attempt.** A *serial mode* started when two replies in a row begin half a second late, several peers are sending, and the head run takes 4 to 40 s at the total rate.
It closed the other senders and requested one run at a time from one peer. It judged that peer only by the total rate over 4 to 8 s, and replaced it after 5 s of silence.

| Longest gap, real processes | Without it | With it |
| --- | --- | --- |
| 8 s a body | Not run | 10 to 12 s |
| 15 s, native and Bitcoin | Over 60 s | 19 to 22 s |
| 18 s | Not run | 23 and 29 s |

With the simulator's queue set to 1.6 s, 36 instead of 56 of the `slow` seeds 41000000 to 41000299 failed. With 50 ms, 84 of 1,000 failed either way.
It was undone because it caused [534](534-slow-peers-start-the-serial-mode.md), which liars can trigger on any link.

**First version.** A silent sender ended the mode, and the duplicates that followed stretched one gap to 34 s at 18 s a body. It also ended after 60 s, which costs up to 6 s each time.

**Smaller attempts.** These changed the existing scheduler, and were removed. *Pace* allows one duplicate of the head run in 3 s, and *cap* two copies, while the rate over 2 s is
about adequate and the run takes over 4 s. *Smooth* limits the link's estimated rate to 1.1 times that rate. *Head only* sends no duplicates of other slots on such a link.
Real processes had eight archives, 500 kbit/s and 15 s a body, in one run each.

| Variant | The expected failure | Failures of the `slow` seeds 41000000 to 41000399 | Real gaps |
| --- | --- | --- | --- |
| None | Fails | 41 | 48 and 57 s |
| Pace | Fails | Not run | 59 and over 70 s |
| Cap | Fails | Not run | 56 and 54 s |
| Smooth | Fails | 42 | 62 and 49 s |
| Pace, smooth and head only | Passes | 45 | 54 and 56 s |
| Cap, smooth and head only | Passes | 44 | 42, 35 and 44 s |

With the last, the link's rate is estimated about right. But losses still make each peer look slow or blocked, so a connection is closed every second or two, and its successor starts with a burst.
The simulator has no losses, so passing its test is not enough. Peers without pieces had gaps of 16 to 36 s, the long one first. No variant changes the expected failure of [436](436-statements-fill-a-slow-link.md).

**Fourth attempt.** If the head run takes over 4 s at the link's rate, each request got 2 or 4 s before the next duplicate, which covers the queue. It was removed, because it only moves the failures.
The test has six cases: two protocols at 8, 15 and 18 s a body.

| Wait | Cases that pass | Failures of the `slow` seeds 79020000 to 79020199 |
| --- | --- | --- |
| None | 3 | 16 |
| 2 s | 4; the native case at 15 s fails at its first block instead of its fourth | Not run |
| 4 s | 5 | 18 |

**Not built.** Limiting each connection's receive window, which would prevent the queue. The first 64 kB are granted with the handshake, and a limit that follows the
delay gives the link to any other traffic.

**Test.** `honest_peers_do_not_stretch_a_gap_on_a_slow_link_with_a_long_queue` is expected to fail.
