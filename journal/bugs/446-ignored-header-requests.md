# 446: ignored header requests delay the next one by 20 s

**Found by:** the second model tester of the fixes in header sync.

**Symptom:** The only peer ignores header requests for 9 s, and then needs 15 s for its headers. The commit comes 34 to 40 s
after its recovery, against 22 to 28 s in 0.3.0.

**Cause:** The fix of bug 410 gives a header request 20 s after two timeouts, and a new claim does not replace it.

**Fix:** After 9 s of silence the request is sent again, and the first stays valid (`resend_request`). The answer to either withdraws the other.
The 20 s stay, because a peer that starts its headers late needs them. On real processes the headers were complete 22.4 s after the recovery, against 34.2 s before (one run each).

**Cost:** A silent peer holds the memory of two replies. A Bitcoin peer that was only paused sends both.

**Test:** `peer_that_has_ignored_header_requests_is_asked_again_in_time`.
