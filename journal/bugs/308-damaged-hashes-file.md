# 308: damage to `hashes` was never detected

**Found by** the model testers of the store and of the operator's tools. With one page zeroed, `verify` printed `OK`, and a
Bitcoin client of the node stalled at height 1,023.

**Cause.** A lookup could not tell a wrong key from an unknown block, and nothing else read the file.

**Fix.** A lookup and the inventory compute zeroed, unreadable or missing keys again from `headers`. Any other wrong key is
rewritten when its header is read and its links hold, which the periodic scan ensures. No peer is needed. `verify` compares every
key.

**Cost.** None beyond the reads that protect against stale headers.

**Tests.** `damaged_hash_column_fails_verification_and_is_rebuilt_without_a_peer`.
