# 111: `engine.py` applied blocks twice

**Found by:** the model tester of the clients.

**Symptom:** After the engine's database refused a connection, its state had the effects of 4,000 blocks at position 3,000.

**Cause:** `serve_engine` took every `ConnectionError` for a lost node, also one from the user's methods. It then sent
`READY` with the durable position while the object held later effects.

**Fix:** Only `Connection` raises the new `NodeDisconnectedError`, and only that is caught. It arises only between batches,
when everything is persisted. Any other exception ends the process. Cost: such an engine needs a supervisor, as it already
did for other exceptions.

**Attempts and limits:** A fourth method that discards state would have broken existing engines.

**Test:** `error_of_an_engine_method_ends_the_process_with_its_unpersisted_state`.
