# 466: An ignored body request never times out

**Found by** the model fixer of the sidecar, from a stall of 45 s that a model tester had seen. Release 0.3.0 recovers.

**Symptom.** A Bitcoin peer ignored the requests for one block for 10 s. It was never asked again, and the node stayed in `body_unavailable` with that peer connected.

**Cause.** A request for the head block may wait 20 s, and any payload on the connection began that time again. The node polls such a peer for headers every 10 s.

**Fix.** A short header reply to a later request no longer postpones the timeout of a body request. In that case, commits went on 21 to 23 s after the body had returned.

**First attempt.** Leaving those replies out of the connection's silence. The hold also reads that, and a timeout withdraws header requests too, so an
honest challenger could have counted as silent. Only the body requests expire now.

**Tests.** `short_header_replies_do_not_postpone_the_timeout_of_an_earlier_body_request` and `body_request_waits_for_the_reply_to_an_earlier_header_request`.
