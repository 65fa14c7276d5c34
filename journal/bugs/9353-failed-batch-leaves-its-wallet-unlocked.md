# 9353: a batch that ends early leaves its wallet unlocked

**Found by** a model, from reading the code. The model that fixed it reproduced it on real processes.

**Symptom.** A batch of `walletpassphrase`, `sendtoaddress` and `walletlock` got 502, and the wallet stayed unlocked. A full node runs each call of a batch.

**Cause.** The endpoint runs a batch in parts, and runs none after one that has failed.

**Fix.** It still runs a `walletlock` of the rest. It does not if the client is told to repeat the whole request, whose payment needs the wallet unlocked.

**Test.** `batch_that_ends_early_locks_its_wallet`.
