# 2268: a reload from peers to mirrors let an inbound client confirm its fork

**Found by** a model tester on real processes.

**Symptom.** One reload replaced `peers` by `mirrors`. Both configs listed a source that confirmed height 140, and the node committed an inbound client's fork up to 180.

**Cause.** The reload applied `peers` before `mirrors`. In between the node listed no source, and then an inbound peer confirms.

**Fix.** The first step of a reload keeps the longer of the two lists of peers, and the last step sets the new one. So the number of listed sources never falls below that of both configs.
Applying the mirrors first was rejected: a new mirror would confirm under the old anchor, also if the reload then failed.

**Test.** `reload_between_peers_and_mirrors_never_lets_an_inbound_client_confirm`.
