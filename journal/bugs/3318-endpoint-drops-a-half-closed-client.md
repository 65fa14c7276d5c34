# 3318: the endpoint drops a half-closed client

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** Clients such as `socat` got no reply.

**Cause.** The HTTP server dropped a request at the end of input.

**Fix.** It allows that, so a request also outlives its client and is logged. TCP probes and a timeout end a request whose reply is lost.

**Tests.** `client_that_closes_its_half_of_the_connection_gets_a_reply`.

**Cost.** An abandoned request keeps its slot until the full node answers.
