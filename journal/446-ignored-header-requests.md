# 446: ignored header requests delay the next one by 20 s (open)

**Found by:** the second model tester of the fixes in header sync.

**Symptom:** The only peer ignores header requests for 9 s, and then needs 15 s for its headers. The commit comes 34 to 40 s
after its recovery, against 22 to 28 s in 0.3.0.

**Cause:** The fix of bug 410 gives a header request 20 s after two timeouts, and a new claim does not replace it.

**Fix:** None.

**Attempts and limits:** That fix stays, because without it a peer that starts its headers over 8 s late never delivers any.
A second request that leaves the first valid would serve both; it has not been tried.

**Test:** `peer_that_has_ignored_header_requests_is_asked_again_in_time`, an expected failure.
