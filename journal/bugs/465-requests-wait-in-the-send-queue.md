# 465: requests waited behind replies in the socket's queue

**Found by** the model tester who checked fleets' histories.

**Symptom.** On an uplink of about 200 kbit/s, a node whose only peer backfilled bodies of 170 kB from it had gaps of 17 to 27 s, and of over 30 s in 4 of 39 runs.

**Cause.** The fix for [450](450-slow-uplink-blocks-requests.md) took a reply for sent once the kernel had it. A reply of that length fits in the socket's queue, so
no request ever counted as blocked, although each waited 7 s or more.

**Fix.** A request is blocked until the reply ahead of it is acknowledged.

The tester's script has gaps of 4 s with or without this fix, because that of [253](253-request-behind-own-reply-ends-the-hold.md) closes the connection for its
header requests first. The test shows the same wait for body requests.

**Cost.** That of 450 now applies to shorter bodies too.

**Test.** `replies_in_the_send_queue_do_not_block_requests_to_a_peer_that_downloads_from_the_node`.
