# 7504: `submitpackage` was answered before its transactions were logged

**Found by** a model reviewer of the code. It has not been shown on a full node that has the method.

**Cause.** The endpoint passed the call on like any other. Only a poll logged its transactions, and none does beside ordinary peers.

**Fix.** They take the path of `sendrawtransaction`. The reply's format is from the documentation of Bitcoin Core 27.

**Tests.** `package_is_logged_before_its_reply`, whose proxy answers for `litecoind`, and `package_is_ordered_like_its_transactions_and_only_its_accepted_ones_are_logged`.

**Open.** The replay submits single transactions, so a parent whose own fee is too low does not return to the mempool. It is reported, and broadcast from the log with its child.
A replay as a package was not built, because no full node with the method was available to test it.
