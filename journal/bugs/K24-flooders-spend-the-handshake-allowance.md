# K24: flooding Bitcoin peers cost 1.5 s more than in release 0.4.0

**Found by** the model that measured release 0.5.0.

**Symptom.** `flood_bitcoin_1gbit` reached 0.96 instead of 0.985. The simulator showed no loss. On processes, the liars sent about 300 MB in 68 s.

**Cause.** A trace of one liar's writes showed a connection every 0.35 s, with about 110 kB each. A penalized host gets [handshakes in case it has a member](448-ban-refuses-a-member.md), at 2% of the download rate, and flooders spent all of that.
Release 0.4.0 had the same rule. But it banned many of those hosts for malformed input in the first second, when, by the code, the rate was still near 0 and the pause between handshakes was minutes. Since [frame checksums](../frame-checksums.md), such input bans nobody,
so the host returned, flooded again, and got the pause of the full rate.

**Fix.** All penalized hosts together get four handshakes a second at most. Links up to 100 Mbit/s are unchanged.

All three builds ran at once on four loaded cores, with seeds 82901 to 82903:

| Build | Efficiency | Liars sent, MB |
| --- | --- | --- |
| Release 0.4.0 | 0.973, 0.954, 0.968 | 85, 281, 181 |
| `86014042` | 0.956, 0.947, 0.954 | 302, 343, 310 |
| `ce2bafeb` | 0.979, 0.979, 0.984 | 85, 73, 59 |

**Test.** `handshakes_of_penalized_hosts_do_not_grow_with_a_fast_link`.

**Cost.** During a download, a member behind a penalized address waits 0.25 s for each such host, where it waited 0.03 s at 1 Gbit/s.
