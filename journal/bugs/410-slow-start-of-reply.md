# 410: a peer that needed over 2 s to start a reply never delivered the head block

**Found by:** the model tester of the wire protocols.

**Symptom:** With one honest peer that starts each body 5 s late, as on an overloaded disk, the node stayed at height 0 for 60 s while later blocks arrived.

**Cause:** A silence of 2, 4 or at most 8 s cancelled every request, and any delivery set that back to 2 s. After a timeout the peer was excluded from the
head run, delivered a later block, and so lost its longer timeout before it was asked for the head run again.

**Fix:** Once the head run is 1.5 s late, its requests time out only after the promised 20 s. The fan-out never waited for a silent copy, so stallers cost no more
than before. If memory allows only one copy, a silent one still yields to the next peer.

Reading showed a second way to the same gap: the delay counts as a low rate, so the peer would be asked for one piece at a time, each with its delay. A peer whose
last reply was mostly a wait of over 0.6 s is now asked for whole bodies.

Headers had the same limit: in a test, a native peer that started them 9 s late delivered none in 120 s. After two timeouts in a row, a header request gets 20 s.

With more silent liars than copies of the head run fit in the budget, the fan-out still revoked the late peer's request. A second model tester saw no commit in 60 s
with 8 MB bodies, 16 liars and 64 MB. A revocation now takes only the buffer of a request whose reply has not started. The reply reserves it again, from the head run's
reserve if need be, and counts as a new trial. While such requests exist, further revocations keep that reserve free. A reply that finds no memory is discarded and requested again.

Sending every copy without memory was rejected without a trial: the nearest liars would then always take it before an honest reply.

**Cost:** Such a peer still has its other requests cancelled, so it delivers about one run for each delay.

**Tests:** `peer_that_starts_each_body_late_delivers_every_head_block`, with delays of 3 to 18 s, both protocols, and stallers.
`peer_that_starts_its_headers_late_delivers_them`. `start_delay_is_long_only_if_it_exceeds_the_transfer_time`.
`peer_that_starts_each_body_late_delivers_among_more_stallers_than_copies_fit_in_memory`, `released_request_reserves_its_buffer_and_reports_that_when_its_reply_starts`.
