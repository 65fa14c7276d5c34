# 479: slow peers kept out a peer that a bit error had banned

**Found by** the model tester of the fix for [538](538-banned-liars-refill-a-slow-link.md), which caused it. No release has it.

**Symptom.** One bit error banned the only adequate peer, beside 2 to 8 slow honest ones. The gap was 32 to 38 s, and 13 to 17 s before that fix.

**Cause.** The dial waited while the total rate was adequate. Slow peers that send different blocks reach that together, although none delivers the next one in time.

**Fix.** Only the rate of a copy of the next block counts, and in the first 30 s only that of a copy that keeps the promise. The gap is 17 to 19 s.

**Cost.** Banned liars return more often in a first gap. In the twelve runs of 538's table, that gap was 15 to 144 s, and 23 to 135 s with 0.3.0. Of the 47 later gaps, three were above
the honest peer's time by more than a second, and the longest was 25 s.

**Test.** `banned_peer_is_dialed_beside_slow_peers_without_pieces`.
