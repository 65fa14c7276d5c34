# 3510: an unconfirmed stream failed with 404 during a backfill

**Found by** the model tester of the clients.

**Symptom.** Beside an engine that was ahead of an empty store, a stream with `follow` failed at the first missing body.

**Cause.** The stream used `downloaded_height`, which includes the skipped bodies.

**Fix.** It uses `get_stored_height`, as `/status` does.

**Tests.** `unconfirmed_stream_waits_for_the_bodies_below_an_executor_with_state`.
