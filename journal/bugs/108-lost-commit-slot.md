# 108: a lost commit slot lowered the height

**Found by** a model that read the store's documented limits. On real processes, zeroing the newest slot after a kill lowered the
reported height in 5 of 5 restarts, by 2 to 20 blocks.

**Cause.** A commit wrote one slot. Its loss looks like a torn write, so recovery took the previous record.

**Fix.** A commit writes and syncs one slot, then the other, and only then returns. Either slot alone has every reported height.
The same five restarts now keep the height. The format is unchanged.

Refusing to start with one bad slot was rejected, because an ordinary power loss leaves the same state.

**The same mistake elsewhere.** `EIO` on one page of `commit` refused the store despite three intact copies. It now costs only that copy.

**Cost.** One more write of 8 KiB and one more sync per commit.

**Test.** `loss_of_either_commit_slot_keeps_the_height` in the store's `damage.rs`.
