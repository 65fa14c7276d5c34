# 258 and 122: a peer that disconnected once lost its slot to a member

**Found by** the model tester of the clients and connectors.

**Symptom.** A signer listed more members than `max_peers`, an honest source and a liar. The honest one was down for 1 s and was never dialed again, so the signer
committed and signed the liar's half-rate fork (258). A sidecar whose only Bitcoin peer restarted stayed `synced` through members, and sent no payment (122).

**Cause.** A member took the free slot during the backoff. The quotas of the groups only order the dials for free slots, and a node at a fresh tip has no trials.

**Fix.** Listed sources are dialed beyond the slots and are never evicted. A signer's discovered peers, and at a fresh tip any node's peers of the chain's
protocol, are dialed in the same way until they have a quarter of the slots, which they keep.

**Rejected.** Dialing until every group has its quota. Eviction ranks deliveries above groups, so idle members of other sites would be dialed and closed without end.

**Cost.** A signer with more sources than half of `max_peers` has more connections. A synced member keeps up to a quarter of its slots for peers outside the fleet.

**Tests.** `listed_source_or_bitcoin_peer_regains_its_slot_from_a_member`, `discovered_sources_regain_a_quarter_of_the_slots_from_members`.
