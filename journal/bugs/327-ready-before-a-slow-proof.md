# 327: a restored node is ready before a slow peer is heard

**Found by** a model tester of the operator's tools. A node on a backup that was 20 blocks old became `synced` while an honest peer was
still sending those headers.

**Cause.** The first `synced` waited only 5 s for a claim that holds no block. The regression test showed a second cause: the claim's start was
computed from a sum of intervals, whose rounding could place it after the node had caught up. The wait then ended after 2 s.

**Fix.** The wait is the 20 s of a proof, tolerates that rounding, and starts no stall. At first it also ended one, so that seed 910017
of the `signers` profile reported `syncing` after 34 s without progress.

**Cost.** A liar that keeps sending can delay the first `synced` by 20 s instead of 5.

**Tests.** `node_is_not_synced_while_a_slow_peer_proves_a_longer_chain`, `pending_claim_does_not_end_a_stall`.
