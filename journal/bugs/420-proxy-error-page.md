# 420: one error page from a proxy stopped commits for 60 s

**Found by** the model tester of the reports. A proxy in front of the only peer answered 503 for 2 s, and the next commit came
58.7 s after the peer was reachable again.

**Cause.** Bytes that are not the protocol's magic mark a peer as incompatible. That backoff of 60 s also applied while the node
needed blocks, and while a hold waited for that address to reconnect.

**Fix.** For a listed address the verdict lasts 60 s only at a fresh tip. Otherwise it is an ordinary closed connection: a backoff
of at most 2 s, and a redial for a hold or a round of dials. Discovered addresses keep the long backoff.

**Cost.** A syncing or stalled node dials a listed peer of another chain every 1 to 2 s, as it does a dead one. Like a dead one,
it also delays the first commit by the work rule by 4 s: behind the error page may be the peer with the heaviest chain.

**Test.** `incompatible_listed_address_is_dialed_within_seconds_once_it_is_needed`.
