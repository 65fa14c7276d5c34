# 243: a signer whose sources had left the signed chain exported an anchor

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** During that `deep_fork` stall, `anchor export` and `verify` succeeded, and a restart ended the stall.

**Cause.** The fork was never in the commit record.

**Fix.** The fork of [bug 242](242-new-keys-sign-an-abandoned-chain.md) is stored as the record's deep fork.

**Test.** `fork_of_the_sources_outlives_an_outage_a_restart_and_a_key_replacement`. In the original case both commands now report the fork.
