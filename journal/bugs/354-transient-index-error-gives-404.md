# 354: a transient read error gave 404 for a committed block

**Found by** the model tester of the operator's tools.

**Symptom.** After two consecutive `EIO`s on `index`, 15 of 900 committed blocks answered 404. Release 0.3.0 answered 503.

**Cause.** An unreadable entry counts as missing. A second look found it, so no repair started, and the first result became "not
found".

**Fix.** A block that is committed and not pruned never gives that answer. It gives 503.

**Tests.** `transient_index_error_never_makes_a_committed_block_absent`. It races reads against the fault, and without the fix 5,491 of
50,000 were wrong.
