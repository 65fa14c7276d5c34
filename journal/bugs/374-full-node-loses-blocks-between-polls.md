# 374: A sidecar stays ready after its full node has lost blocks

**Found by** the model tester of the clients. Release 0.3.0 has it too.

**Symptom.** The full node was killed and restarted behind a TCP forwarder, or while the sidecar was paused for a second. `/readyz` answered 200 for 4.6 s, while the status showed height 300 of 360.

**Cause.** Only a poll that found the full node down ended the 5 s that it has for new blocks, and none did.

**Fix.** A tip with less work than at the previous poll ends them too.

**Cost.** After a rollback toward another branch, a follower is unready until its full node has connected that branch.

**Test.** `full_node_that_loses_blocks_between_two_polls_is_not_synced`.
