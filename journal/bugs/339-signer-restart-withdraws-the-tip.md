# 339: one signer's restart withdrew all unconfirmed blocks

**Found by** a model tester of the fixes for signed fleets, on real processes.

**Symptom.** With one signer a block behind, another restarted. The follower's tip fell from 300 to 200, and it was unready.

**Cause.** My fix of bug 334 removed the quorum tip whenever it fell without a withdrawal.

**Fix.** The lower quorum tip is offered again. The status carries a flag that only keeps the sidecar from rolling its full node back.

**Test.** `quorum_tip_that_falls_by_silence_withdraws_no_block_and_is_not_ready` in the core's adversary tests.
