# 636: a closed event stream kept its slot for 30 s

**Found by** the model tester of the clients, on real processes. The fix for [603](603-api-connections.md) caused it.

**Symptom.** 60 subscribers read `/status`, subscribed on the same connection, closed it, and subscribed again. Eight got 503 for 29 s.

**Cause.** The server recognized a subscriber only by the first bytes of its connection. Any other connection allows half-closes, so its end
was noticed only when a write failed. It also had the write timeout of 10 minutes instead of 15 s.

**Fix.** Any request for the stream sets that timeout, and makes the end of the input close the connection. The HTTP library cannot change
`half_close` on an open connection, so the server shares the socket with it. A duplicate descriptor would have exceeded the API's share of open files.

**Cost.** An uncontended lock for each read and write.

**Test.** `event_stream_ends_with_the_input_of_a_reused_connection`. On real processes, none of the 60 is refused.
