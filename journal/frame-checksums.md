# Frame checksums

**Problem.** On the native protocol, a liar and a faulty path delivered the same bytes ([605](bugs/605-corruption-in-transit.md)). So a starved node dialed banned
addresses again, which caused bugs 623, 538 and 479, and tied the connector to the head run's forecast.

**Decision.** A CRC-32 covers every frame, and only invalid input with a valid checksum bans. Anything else is a reply that was broken off: it is charged as waste.
The redial of banned addresses, the records of repeated input and the forecast that delayed the redial are deleted.

| Option | Why not |
| --- | --- |
| A longer frame header after Hello | Frames may follow Hello before the peer's arrives, when its features are unknown. A peer without the feature skips a separate frame |
| One checksum for a frame | A corrupt length makes the receiver wait for up to 20 kB that were never sent, while pongs keep the connection open |
| A Checksum frame before KeyOffer | A listener of 0.4.0 rejects any other frame there. Hello and KeyOffer end with a checksum instead |
| Ban a peer that declines checksums | One bit error would cost a node its only peer of 0.4.0 for an hour |
| Check every payload only after it fails | On Bitcoin, a corrupt hash of another piece passes, and is found false once the reply is gone. A compressed frame is freed before verification. Both are checked on arrival |

A false piece that its header does not prove also wastes the pieces of honest peers, and only a ban deterred that. So those are not requested without checksums.

## Measurements

One archive served 1.5 GB of 1 MB bodies from tmpfs to one node, in optimized debug builds on three shared cores. The figures are `perf` samples at 4,999 Hz.

| Process | Runs | Samples in CRC-32 | All samples |
| --- | --- | --- | --- |
| Receiver | 6 | 0 to 10 | 3,931 to 9,790 |
| Sender, to a client with checksums | 6 | 521 to 636 | 5,985 to 7,030 |
| Sender, to a client of 0.4.0 | 3 | 7 to 15 | 5,190 to 6,730 |

So a sender pays 0.08 CPU s per GB, about 9% of its time, on the network thread. Computing it on the reader thread, where the bytes are in the cache, was not tried.

Sixteen liars with wrong or no checksums, which corrupt 5%, 50% or all of their replies, leave a simulated link of 100 Mbit/s above the efficiency of 0.965
that liars who break off must leave. On a link that needs seconds for a body, they share the limit of those liars ([508](bugs/508-slow-link.md)).

**Liars that are never banned.** The chaos runs and the audit draw valid, wrong or no checksums for each liar. Of 8,900 seeds, two had a gap over 30 s, neither with invalid input.
A grid of 288 runs for each kind had 4 or 16 liars on links that need 4 to 8 s for a body:

| Protocol | Gaps over 30 s, with valid checksums | Wrong | None |
| --- | --- | --- | --- |
| Bitcoin | 67 | 66 | |
| Native | 10 | 10 | 13 |

Most are in the first gap, in which each liar's first lie costs its time whether it is banned or not. Keeping a repeated offender's trust at the minimum, across
reconnects and for inbound hosts too, changed none of these counts, and was removed.

**A wrong guess.** The 13 bytes before each frame seemed to raise a Bitcoin fleet's source egress from 1.47 to 1.52 copies. Twelve seeds gave 1.31 to 1.50 before, and 1.30 to 1.52 after.
