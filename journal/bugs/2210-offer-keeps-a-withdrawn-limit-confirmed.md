# 2210: an echo of the offer keeps a withdrawn limit confirmed

**Found by** removing each term of the cap on the offer: no test needed the commit limit there. It was reproduced in the core's harness, not on real processes.

**Symptom.** A node dials nobody, and its executor is paused. An inbound relay announces the limit 2,990, and lowers it to 5. With an inbound client, the node's limit stayed at 478, although it had released only 64 blocks.

**Cause.** The offer reached at least the node's commit limit, which includes what a peer can withdraw. The client returned those blocks, and its confirmation is permanent.

**Fix.** That term is deleted. While a client may confirm, the offer follows only irreversible confirmations, the node's own releases and mined blocks.

**Cost.** A sidecar whose only source is an inbound relay commits no further than that relay's irreversible height.

**Tests.** `offer_does_not_keep_a_withdrawn_limit_confirmed`.
