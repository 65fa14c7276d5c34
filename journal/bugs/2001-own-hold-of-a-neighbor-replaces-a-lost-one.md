# 2001: a neighbor's own hold replaced that of a lost holder

**Found by** the model developer of the fix for [278](278-holder-outage-ends-a-peer-hold.md), by reading.

**Symptom.** A holder was killed, and its client's neighbor started with one dead address. The client committed the held fork after 6.5 s.

**Cause.** The client remembered only the nearest holder. The neighbor's first dials made it that one, so its later echo counted up to the end of the notice.

**Fix.** Once any connection has closed with a notice, the hop count of that hold never rises again. A restored hold is treated the same way.
A farther notice also extends the held range now; before, the blocks that only it covered were released if its sender left too.

**Considered and not built.** Forgetting the loss when that address returns. One end of each connection is inbound, and cannot recognize a restarted peer.

**Cost.** That of bug 278, also if the peer that left had only returned the notice.

**Tests.** `own_hold_of_a_neighbor_does_not_replace_that_of_a_lost_holder`, `confirming_the_blocks_of_a_lost_holder_releases_none_of_a_lost_relay`.
On real processes, the client held for 40 s, and committed the honest chain when the holder returned.
