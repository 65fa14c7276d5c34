# 625: A new full node stays `rejecting` after its clock is corrected

**Found by** the model tester of the clients. Release 0.3.0 has it too.

**Symptom.** A full node first started with a clock before block 1. Fifty seconds after the correction it was still at height 0, and reported as `time-too-new`.

**Cause.** It had dropped the headers, and does not request them again on the same connection. The probes gave it four a second.

**Fix.** The sidecar closes the connection once a refused block is no longer refused.

**Cost.** One reconnection after each temporary refusal.

**Test.** `new_full_node_syncs_once_its_clock_is_corrected`.
