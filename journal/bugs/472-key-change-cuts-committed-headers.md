# 472: a change of the keys tried to cut a signer's committed headers

**Found by** the model tester of the fix for [274](274-removed-keys-leave-a-candidate.md), which caused it. No release has it.

**Symptom.** A signer had committed by signatures beyond its lagging source. A reload replaced two keys. The store refused a truncation below the committed height,
so the node closed all connections and stalled with `disk_error`.

**Cause.** A change of the keys reset the tree's copy of the committed height to 0. Directly afterward, the signer chose its source's tip as the last header with a source.

**Fix.** That height outlasts the change. It can still be one pass old, so a tip below the committed height cuts nothing.

**Test.** `change_of_the_keys_keeps_committed_headers_that_the_source_lacks`.
