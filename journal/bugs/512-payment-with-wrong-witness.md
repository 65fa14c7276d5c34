# 512: a member that was taken over hid a payment

**Found by** the model that wrote the relay, by reading. A test of four relays confirmed it: the Bitcoin peer got only the forged copy.

**Cause.** A txid omits the witness. The relay held one copy for each txid, so the first one to arrive kept the valid one out for 20 s,
and its sender could repeat that.

**Fix.** The relay holds copies by the hash of all their bytes, and announces that hash to members. Release 0.3.0 treats an announced
value as opaque, so it needs no new frame. A Bitcoin peer requests by txid: it gets the copies of the members in turn, and the txid is
announced to it again while it lacks one. The turn is kept over all peers, so one that disconnects for the forged copy does not
restart it.

**Not built.** Announcing the wtxid. Without a witness it equals the txid, which older members announce for any copy.

**Cost.** A member of release 0.3.0 fetches a transaction from each newer member that announces it.

**Not changed.** A taken-over member can still fill the share that a gateway gives to an honest member between them.

**Tests.** `copy_with_another_witness_does_not_hide_a_transaction`,
`bitcoin_peer_that_got_one_copy_is_offered_the_other_also_after_a_reconnect`.
