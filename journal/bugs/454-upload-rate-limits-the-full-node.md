# 454: `upload_rate` throttles the sidecar's own full node

**Found by** the model tester of the clients and connectors. Release 0.3.0 has it too.

**Symptom.** At 200 kB/s, with ten other clients, nothing was committed for 70 s.

**Cause.** The connection of the full node got an equal share of the limit, like any client.

**Fix.** Once it is identified, the limit does not apply to it.

**Test.** `upload_rate_does_not_limit_the_full_node`.
