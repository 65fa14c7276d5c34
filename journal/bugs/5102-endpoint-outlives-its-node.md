# 5102: the endpoint outlives its node

**Found by** the model tester of the clients, on real processes.

**Symptom.** A second `start_sidecar` in one process found the address in use.

**Cause.** Nothing waited for the thread of the endpoint.

**Fix.** The driver does.

**Tests.** `embedded_sidecar_has_closed_its_endpoint_when_it_has_ended`.

**Cost.** A stop takes up to 100 ms longer.
