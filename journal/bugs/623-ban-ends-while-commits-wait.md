# 623: a ban without a checksum does not hold for the hour

**Found by** the model that read the changed tests. The fix for [605](605-corruption-in-transit.md) caused it. In release 0.3.0 every ban holds.

**Symptom.** A listed peer that is banned for input without a valid checksum, as all native input is, is dialed again 5 s after each ban while commits have waited 6 s.
Its input is verified as always, so it costs only link time. [538](538-banned-liars-refill-a-slow-link.md) limits that on a slow link.

**Cause.** A liar and an honest peer behind a faulty path send the same bytes. If the ban holds, the second stalls the node for an hour after its path has recovered, against the progress promise.

**Failed attempt.** A second ban held for the hour. Two corrupt replies then kept the only honest peer away. Any other count has the same fault.

**Fix.** [Frame checksums](../frame-checksums.md). Input without a valid one bans nobody, and every ban holds.

**Test.** `ban_holds_for_the_hour_although_the_node_gets_no_blocks`.
