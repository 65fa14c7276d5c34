# 213: two liars occupy the lookahead memory

**Found by** the model tester of header sync, on real processes with the default budget. Two liars left a gap in their forks and sent the
segments above it. An honest peer at 200 ms then got 1,024 headers per round trip, and a lighter fork was committed after 24.5 s.

**Cause.** Two peers could fill all lookahead memory, and a segment was kept while its sender's pin advanced by one header in 10 s.
Nothing took memory back.

**Fix.** When a peer finds the share full, the peer that holds the most for another chain loses its farthest segments and requests
until the two are level. It also loses its earned allowance, or it would take the freed memory again. Segments in the requester's own
skeleton are never revoked, so honest peers do not evict each other.

**Cost.** A revoked segment is fetched again if its chain wins. In the original script the honest proof now ends after 11.6 s; its
control took 12 s.

**Test.** `liars_cannot_keep_the_lookahead_memory_from_a_distant_proof`, which releases a forged block at 24 s without the fix.
