# 352: a signer served blocks above its tip

**Found by** the model tester of the clients.

**Symptom.** After the removal of its only source, a signer's tip fell to 80, but header and body 81 still answered 200.

**Cause.** Only followers compared a read with the offered tip.

**Fix.** So does every node whose offered tip is not the end of its main log.

**Tests.** `signer_serves_no_header_above_its_tip`.
