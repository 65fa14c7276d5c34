# 9207: a `SIGTERM` is lost while a node restarts for a rewind

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** A signal that arrived between `fleet rewind` and the node's restart was ignored, in 4 runs of 4.

**Cause.** Nothing read the queue of signals during the shutdown, and `exec` discarded it.

**Fix.** Before the `exec`, the node restores the default action and reads the queue. With a signal in it, the node exits, and its next start finishes the order.

**Test.** `signal_stops_a_node_that_restarts_for_a_rewind`.
