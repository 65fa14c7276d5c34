# 8203: a follower's client counted as an outside source

**Found by** the model tester of the fixes, on real processes.

**Symptom.** The loop of [7006](7006-loop-stays-ready-without-a-source.md) stayed ready without a bound once a client of 0.5.0, or one that is no chainsync node, had dialed a follower.

**Cause.** Such a peer announces no hop count, which reads as 0, and every inbound peer of a follower can show the tip.

**Fix.** A follower takes no count of 0 from an inbound peer. With either client, the loop is now unready after 7 s.

**Cost.** If only such peers feed a follower, and all of them have dialed it, its clients without `signers` are unready. List one in the follower's `peers`.

The rule of [8701](8701-follower-takes-the-hop-count-of-any-peer.md) has replaced this fix and its cost.

**Test.** `follower_passes_on_the_hop_count_of_its_peers`.
