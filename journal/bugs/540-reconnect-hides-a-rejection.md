# 540: a reconnect hid the holder's rejection

**Found by** the model tester of signers and relays. The fix for [278](278-holder-outage-ends-a-peer-hold.md) caused it.

**Symptom.** A client was disconnected while its holder rejected the held branch. It had the invalid body, never executed it, and stalled beside that honest peer.

**Cause.** A rejection was recognized only by the end of the notice on the holder's first connection.

**Fix.** The holder is known across connections ([295](295-restarted-holder-looks-like-a-rejection.md)), and has rejected the branch if it has no notice and claims a lighter, conflicting one. A mere prefix no longer counts, nor does it shorten the held range:
a holder that had lost the headers in a crash ended the hold that way.

**Cost.** A holder that has no block beside the rejected branch releases nothing until it has one.

**Tests.** `peer_hold_ends_when_its_holder_reconnects_after_rejecting_the_chain`, `peer_hold_outlasts_a_holder_that_returns_without_the_held_headers`.
