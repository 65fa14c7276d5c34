# 503: one liar prevented the split of a run, and stopped all commits

**Found by:** the model tester of the wire protocols.

**Symptom:** Honest peers held the heights 1 to 510 and 501 to 1,000. With one more peer that claimed everything and answered Busy, or three that dripped,
the node stayed at height 494 for 60 s.

**Cause:** The run 495 to 520 was split only if it had no request, and no peer could be asked for all of it. A liar always could.

**Fix:** A head run that is 1.5 s late, and is not expected within a gap of 10 s, is split for any peer that holds only its first blocks, whoever claims the rest.

A split cancels the requests, which a liar could use by lowering its claim again and again. So each such split at least halves the run, and none is
made from 11 to 31 s. A later one leaves a single block. The first version protected only copies that were arriving; a second model tester then had a peer
that starts its replies after 8 s cancelled eight times, for a gap of 56 s.

**Cost:** A slow, honest transfer of a run, at most 256 KiB, may start again.

**Test:** `liar_does_not_prevent_the_split_of_a_run_between_honest_peers`, with a busy, a silent and a dripping liar. A first attempt with three `drip` peers
in the simulator passed without the fix, and was dropped. `late_claims_of_a_partial_holder_leave_a_silent_peer_its_20_seconds`.
