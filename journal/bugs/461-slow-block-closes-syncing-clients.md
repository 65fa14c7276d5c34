# 461: slow blocks closed the syncing clients of an archive

**Found by** the model tester who checked fleets' histories. Release 0.3.0 has it too.

**Symptom.** An archive got each new block in 10 s from a slow source. It closed all 30 nodes that downloaded its history, and they had gaps of 88 to 98 s.

**Cause.** Their claims, cancels and requests that got Busy exceeded a fifth of the block's rate, so the link counted as crowded. The fix for
[449](449-slow-block-closes-clients.md) covers only clients at the tip. Each close cost 256 kB, and all inbound strangers repay from one allowance.

**Fix.** The node cannot tell a slow source from a slow link, so it still closes them. But an inbound peer below 4 kB/s pays nothing, and is kept out for 4 s.

**Cost.** Inbound liars below that rate can repeat a handshake and a kilobyte every 4 s on a crowded link.

**Test.** `inbound_client_that_was_closed_on_a_crowded_link_returns_without_a_charge`.
