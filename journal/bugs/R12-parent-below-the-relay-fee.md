# R12: a parent below the relay fee does not return to the mempool

**Found by** a model reviewer of the code. It has not been shown on a full node with packages.

**Cause.** The replay submits single transactions, so the child's fee does not count for its parent.

This is the same mechanism as the rest of [7504](7504-package-is-not-logged.md), which has its state, and under which the known issues list it.
