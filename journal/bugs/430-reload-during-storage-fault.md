# 430: a reload during a storage fault was applied in parts

**Found by** the model tester of the operator's tools. A reload to the signer role during `disk_full` ended the node once space
was freed, with the false message that `anchor.signers` is empty.

**Cause.** During a fault the key took effect at once, but the anchor was queued for the next session, which could not start
without it. That queue was also read only after the session's first pass, which therefore ran under the old anchor, and behind any
newer reload.

**Fix.** All changes of settings wait in one queue. The next session starts with the last applied settings, and applies the queue
in order before its first pass. A reload that is interrupted by a fault returns to the queue.

**Cost.** None.

**Tests.** `change_to_the_signer_role_during_a_fault_applies_before_the_first_pass`.
