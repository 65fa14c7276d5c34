# 601: payments were announced late, and mined blocks not at all

**Found by** the model tester of the Bitcoin family.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After one `getrawmempool` reply of 1 s, the next payment waited 19.5 s | The poller slept 20 times as long as the listing took, to spare a full node with a large mempool | At most 10 µs for each listed id counts |
| While 1,000 old payments were announced again, a new one waited 27 s | The repeats filled the relay's memory for 30 s | Repeats use at most half of it |
| Of a burst of mined blocks, only eight were passed on | Replies ended 8 headers above the connected block, and nothing announced the rest | Only the connected tip is announced, whenever it rises |

**Cost.** About 15 repeats a second instead of 30.

**Tests.** `slow_reply_delays_the_next_poll_only_if_the_mempool_is_large`, `repeated_announcements_leave_room_for_new_transactions`,
`bitcoin_peer_gets_a_burst_of_blocks_once_they_are_connected`.
