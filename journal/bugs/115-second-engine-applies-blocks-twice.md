# 115: a second engine process applied blocks twice

**Found by** the model tester of the clients.

**Symptom.** `balances.py` was started again while it ran, and the node restarted. Thousands of balances were wrong, without an error.

**Cause.** `serve_engine` unlinked a live socket, and nothing locked the state. The old process executed its buffered frame after the
new one had read the position.

**Fix.** `serve_engine` holds a lock file beside the socket. Two sockets could still share a database, so `balances.py` also advances
the position only from the parent height, in the transaction of the block.

**Tests.** `second_engine_on_the_same_socket_is_refused` and `engines_that_share_a_database_apply_a_block_once`.
