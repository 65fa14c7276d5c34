# 603: the API dropped replies, and subscribers blocked it

**Found by:** the model tester who replayed public bug reports.

**Symptom:** A client that half-closed got no reply. With 128 event streams open, `/healthz` did not answer.

**Cause:** The HTTP server took the end of the input for a departed client. Streams could take every connection.

**Fix:** Half-closed connections are served. Streams get seven eighths of the connections, 112 instead of 128, and further
ones get 503.

**Attempts and limits:** The first version still locked the API, because refused subscribers kept their idle connections; the
refusal now closes them. Allowing half-closes everywhere would keep a departed subscriber's slot until a write fails, so a
connection that opens with a subscription does not allow them.

**Test:** `client_that_half_closes_gets_its_reply`, `event_subscribers_leave_connections_for_other_requests`.

**Regression.** The model tester of this fix found that clients which had left kept their connections while a disk read hung. A read now
ends with 503 after 5 s: `read_from_a_hanging_disk_ends_and_frees_its_connection`.

**Replaced.** 128 idle keep-alive connections blocked `/healthz` in the same way, since the server stopped accepting at its limit. It now
always accepts: see [API connections](../api-connections.md).
