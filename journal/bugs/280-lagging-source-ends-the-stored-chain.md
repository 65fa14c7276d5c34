# 280: a lagging source and a liar ended the chain of an upgraded store

**Found by** the model tester of the fixes for bodies, on real processes.

**Symptom.** An upgraded signer had 400 honest headers, and its honest source lagged at 250. The other source showed a heavier, invalid chain and then a fork of 390, which the signer committed and signed.

**Cause.** My first fix of [bug 467](467-cut-keeps-the-unknown-source.md) took a lagging source for a conflicting one once the stored headers had left the main log. I had called that a cost, but a liar can cause the reorg at will.

**Fix.** That rule is removed. Bug 467 is now fixed at the removal of the source, which only the operator can cause.

**Limits.** If the removed source had proven the honest chain, and no listed one has since the upgrade, that chain is forgotten with it.

**Test.** `invalid_chain_and_a_source_that_lags_do_not_end_the_chain_of_an_upgraded_store`.
