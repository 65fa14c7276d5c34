# 468: corrupt headers far ahead stopped all commits

**Found by** the model tester of the fix of bug 255, which caused it.

**Symptom.** With 190 corrupt records 20,000 blocks above the commits, no checkpoint there, and a peer at 200 ms, the first commit took 42 to 45 s instead of 0.5 s.

**Cause.** A release needs the links from the tip, and each corrupt record on the way cost one round trip. The first measurement had used a peer on loopback.

**Fix.** Once repairs of uncommitted records have taken 4 s at one irreversible height, the node drops the uncommitted headers and fetches them in bulk, which an
adequately fast peer does in 20 s. Their work stays required (269), and staged bodies stay in the index.

**Alternatives.** Stepping over a corrupt record is unsafe, because a stale range ends at a torn one. One request for all corrupt records within 2,000
heights does nothing for damage that is spread more widely.

**Cost.** Such a node downloads its uncommitted headers again.

**Test.** `many_corrupt_uncommitted_headers_do_not_cost_a_round_trip_each`.
