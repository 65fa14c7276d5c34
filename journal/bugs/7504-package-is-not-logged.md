# 7504: `submitpackage` was answered before its transactions were logged

**Found by** a model reviewer of the code. It has not been shown on a full node that has the method.

**Cause.** The endpoint passed the call on like any other. Only a poll logged its transactions, and none does beside ordinary peers.

**Fix.** They take the path of `sendrawtransaction`. The reply's format is from the documentation of Bitcoin Core 27.

**Tests.** `package_is_logged_before_its_reply`, whose proxy answers for `litecoind`, and `package_is_ordered_like_its_transactions_and_only_its_accepted_ones_are_logged`.

## The replay

It submitted single transactions, so a parent whose own fee is too low did not return to the mempool.

**Fix.** After the refusal of a child, it calls `submitpackage` with that and its unmined parents, if the mempool has refused only the fee of each missing one. A full node without the method is asked once in each round.

**Test.** `parent_whose_fee_is_refused_is_replayed_in_a_package_with_its_child`, whose proxy answers. No full node with the method was available.
