# 604: the compression cache ignored the height, and a subflow token outlived its 8 s

**Found by:** the model tester of the wire protocols.

**Symptom:** A request for a known hash at a wrong height got the body, if its compressed frame was cached. A token of 8.6 s was accepted.

**Cause:** The cache key had only the hash. Offers expired at the ninth tick of their connection, and the join checked no time.

**Fix:** The key includes the height. The join compares the token's age with 8 s.

**Cost:** None.

**Tests:** `cached_frame_does_not_answer_a_request_with_a_wrong_height`, `token_expires_after_8_seconds_without_a_tick`.
