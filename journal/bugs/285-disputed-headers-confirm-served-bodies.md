# 285: disputed headers confirmed served bodies

**Found by** the model tester of signers and relays. The fix for [536](536-alternating-disputes.md) caused it.

**Symptom.** A relay had served 5 blocks of a fork when its challenger connected. The fork then grew to 40. A client with a depth of 10 committed the five.

**Cause.** A dispute's notice held only the blocks above the served ones, so the later headers counted as their confirmations.

**Fix.** The notice has the relay's commit limit as its height, and the served height as `unheld_height`. The client commits up to its own depth below that.

**Cost.** A client with a smaller depth gets no new confirmations during a dispute, for 24 s at most.

**Test.** `disputed_headers_confirm_no_served_body`.
