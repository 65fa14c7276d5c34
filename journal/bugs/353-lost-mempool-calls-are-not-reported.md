# 353: Lasting failures of the mempool poll are never reported

**Found by** the model tester of the clients and connectors. Release 0.3.0 has it too.

**Symptom.** A proxy closed the connection of each `getrawmempool`. No payment left for 40 s, and the status had no `detail`.

**Cause.** The poll ignored transient errors, however long they lasted.

**Fix.** They are reported after 8 s, like those of the executor's poll.

**Test.** `lasting_interruption_of_mempool_calls_is_reported`.
