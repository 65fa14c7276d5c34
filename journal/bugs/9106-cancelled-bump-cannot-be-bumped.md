# 9106: after a 502 for a bump, no call raises the fee

**Found by** the model tester of the payment fixes, on real processes. The fix of [8802](8802-second-bump-cancels-later-payments.md) caused it, and no release has it.

**Symptom.** The bump B of the acknowledged A gets 502, and is cancelled. The wallet bumps A no second time, and the endpoint refused `bumpfee` of B, because that would cancel A.

**Cause.** The check took each current conflict of B for another payment.

**Fix.** Before it refuses, it follows `replaces_txid` in the wallet, and exempts those originals. Their descendants still count. This replaces the exemption for the conflicts of an unlogged payment.

**Test.** `bump_that_the_endpoint_has_cancelled_can_be_bumped`.
