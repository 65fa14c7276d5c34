# R12: a parent below the relay fee does not return to the mempool

**Found by** a model reviewer of the code. It has not been shown on a full node with packages.

**Cause.** The replay submitted single transactions, so the child's fee did not count for its parent.

**Fix and test.** See [7504](7504-package-is-not-logged.md#the-replay).
