# 304: the event stream changed branch without a `reorg`

**Found by:** the model testers of the clients, of the signers and of the recorded histories.

**Symptom:** A stream that opened just after a reorg started on the old branch and went on with the new one. A withdrawal
right after a reorg had too high a `fork_height`.

**Cause:** The notice was sent up to 50 ms before its snapshot, on another channel. A `reorg` event also cleared the client's
last tip, which the check for a withdrawal needed.

**Fix:** The driver sends notices under the write lock of the snapshot that follows them, and publishes that snapshot at
once. A stream takes both under the read lock, and derives one `reorg` from the lowest notice and the withdrawn height. Users
of `subscribe_reorgs` get the same order.

**Test:** `stream_that_opens_right_after_a_reorg_starts_on_the_new_branch`;
`fork_height_covers_every_notice_and_a_withdrawal` checks the new function.
